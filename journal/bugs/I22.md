# I22: Loss at the only ToR below the only leaf is not always alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_the_only_tor_below_the_only_leaf_is_named`
- **Known issue:** Loss at a ToR that is the only one below its only leaf may not be alerted.

**How it showed.** In a chain of single switches, 5% at the ToR was not alerted within 10 s in two seeds of three.

**Cause.** The trial's loopbacks could as well have been eaten by the leaf, which has no other link to be cleared by. The few losses that
can only be the ToR's are put down to a full queue, and the margin stays near 3.

**An attempt that failed.** Treating the leaf's whole lower side, its ways and their layer as that one link had all three alerted within 3 s,
but as a fault of the link, while the whole ToR was losing. That is a wrong answer, so it was taken back. Left to try: aim such a trial at the hosts.
