# N917: With one prober, a top switch that eats much of what comes in may not be alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_claims.py::test_a_top_switch_that_eats_half_of_what_the_only_prober_sends_it_is_alerted`
- **Found by:** a sweep of new seeds
- **Known issue:** With only one prober, a top switch that drops much of what comes in from it, with the copies, may get no alert. Use two probers.

**How it showed.** In `beside-loud:9300010` a border lost 46% so for 12 s, over a bundle from the only prober and behind policed mirrors. At e6c266b it was paged in time, for one link; since 3acc568 it is not paged.
Which change did that is not known.

**Cause.** The fault is fitted rightly, but all its losses lie between the prober and the switch, and the check before an alert counts too few of them: compare [I20](I20.md) and [N872](N872.md). No fix was tried.
