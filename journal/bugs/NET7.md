# NET7: With no IP-in-IP and very few racks, a pod's only ToR dies without a page

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py::test_a_pods_only_tor_is_paged_when_it_dies_without_any_ip_in_ip[2]`
- **Found by:** a search for other cases of [NET2](NET2.md), in the simulator

**How it shows.** Two pods had two racks each, and one was excluded. Its fellow's ToR died, and no page came in 12 s. With four pods it is paged after 7.5 s.

**Cause.** It was its prober's only rack, and no loopback returned, so that prober heard nothing at all. A round in which a prober is deaf is no evidence.
A deaf prober tries a few hosts elsewhere, and one of those answered. But then it stopped trying them, and was deaf again in the next round.

**Fix.** Once it has been deaf, a prober goes on sending up to 32 probes a second to other probers' hosts, until a loopback or a host of its own answers (`prober/baseline.py`).

**Cost.** Meanwhile those NICs get up to four probes a second more. NICs with a limit of their own, or a cap under 100, get none.
