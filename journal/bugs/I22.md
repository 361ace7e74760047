# I22: Loss at the only ToR below the only leaf is not always alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_the_only_tor_below_the_only_leaf_is_named`

**How it showed.** In a chain of single switches, 5% at the ToR was not alerted within 10 s in two seeds of three.

**Cause.** The trial's loopbacks could as well have been eaten by the leaf, which has no other link to be cleared by. They far outnumbered the
losses that can only be the ToR's, and all are scaled down together, so those few could be put down to a full queue.

**Fix.** The losses on the way to the hosts are also weighed by themselves. If they prove the ToR at fault, the rest only show how far that extends
(`weigh._telling_part`). It was paged in 0.6 s, as a whole. The test failed without the fix.

**An attempt that failed.** Treating the leaf's whole lower side as that one link had it alerted as a fault of the link, which is a wrong answer.
