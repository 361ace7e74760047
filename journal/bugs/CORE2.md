# CORE2: A black hole for replies at a ToR without IP-in-IP is not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_hard_to_place.py::test_a_black_hole_for_replies_is_paged_at_a_tor_that_ends_no_ip_in_ip`

**How it showed.** This is [EXP1](EXP1.md)'s test. The remaining core has no page either in the 5 s for which the fault lasts.

**Cause.** As there: a run that is lost whole leaves no copy that shows its uplink, and no loopback can clear the uplinks.

**Fix.** Routing spreads the replies evenly, so a link or a leaf that took all of the lost ones would be short of that many among those that got through (`inference/even_uplinks.py`). The odds against that are about half the losses times their rate.
A trial used to begin its count again after 2 s, just short of enough; it now runs on for this. The test's hole of 5% is paged after 3.2 s.

No ToR was named by itself for a hole on one uplink, in one leaf, in both leaves, or in a spine beyond dark mirrors: one run each.

**What is left** is under [N532](N532.md): a hole of 2.5% was not paged in 10 s.
