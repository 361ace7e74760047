# CORE2: A black hole for replies at a ToR without IP-in-IP is not paged

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_hard_to_place.py::test_a_black_hole_for_replies_is_paged_at_a_tor_that_ends_no_ip_in_ip`
- **Known issue:** A black hole that takes replies, after their copies, is not paged at a ToR that ends no IP-in-IP.

**How it showed.** This is [EXP1](EXP1.md)'s test. The remaining core has no page either in the 5 s for which the fault lasts.

**Cause.** As there: a run that is lost whole leaves no copy that shows its uplink, and no loopback can clear the uplinks.
