# N609: A ToR that drops all but the smallest packets is said to lack IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_what_is_told.py::test_a_tor_that_drops_all_but_the_smallest_packets_is_not_said_to_lack_ip_in_ip`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6600000`, `tor-2-3` dropped everything from 128 bytes up. It was rightly paged, and also got the notice `decap_limited`.

**Cause.** Even a small loopback is that long, and a small routed probe is not. So loopbacks reached the ToR and died while routed probes passed, as at a switch without IP-in-IP.

**Fix.** A switch that used to pass loopbacks gets no such notice while it is proved to lose nearly all. Without the fix, the test's scenario has the notice from 4 s on.
