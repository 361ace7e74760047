# EXP1: By experiments, a black hole or outage on the way up is never paged without IP-in-IP

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_faults_by_experiments.py::test_a_black_hole_for_replies_is_paged_at_a_tor_that_ends_no_ip_in_ip`
- **Known issue:** With `probing.experiments`, a black hole or outage that takes replies is not paged at a switch that no loopback can visit.

**Cause.** A run that is lost whole leaves no copy that shows which uplink it took. The far end of any one uplink could have dropped it, with its copy.
Only loopbacks over every uplink rule that out.

**What is left to try.** For outages, send each flow twice, so that one run shows the other's way. For heavy loss, compare the replies that get over each uplink.
A quiet black hole needs a page that names both causes. See [experiments.md](../experiments.md).
