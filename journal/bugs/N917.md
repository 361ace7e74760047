# N917: With one prober, a top switch that eats much of what comes in may not be alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_claims.py::test_a_top_switch_that_eats_half_of_what_the_only_prober_sends_it_is_alerted`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:9300010` a border lost 46% so for 12 s, over a bundle from the only prober and behind policed mirrors. At e6c266b it was paged in time, for one link; since 3acc568 it is not paged.
Which change did that is not known.

**Cause.** The fault is fitted rightly, but all its losses lie between the prober and the switch, and the check before an alert counts too few of them: compare [I20](I20.md) and [N872](N872.md).

**Fix.** The link from the only prober was supposed only when the whole switch fitted badly. Here the switch fitted well, and losses on one link can never prove a whole switch.
Now the link is supposed then too (`weigh._only_way_in`). The page came after 0.5 s, and lists the link and the switch.
