# N411: A ToR that drops all on and off is paged for 0.04%, with probes that it did not drop

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_tor_that_drops_all_on_and_off_is_not_told_by_a_few_stray_replies`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:3700000`, `tor-0-4` dropped everything in every other second. Its page gave a loss of 0.037%, and the wire bore out none of its four probes.

**Cause.** A fault that is proved by loopbacks alone, on links that all seem dead, is told by the routed probes that were lost there, since the switch may end no IP-in-IP.
Here those were four strays, against the many replies of the second before.

**Fix.** Not if those come to under 1% and a loopback has passed on that side in the last 3 s. The seed, taken up from 4 s, gives 38% and lists the loopbacks. The test fails without the fix.
