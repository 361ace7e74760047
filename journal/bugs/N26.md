# N26: A leaf's quiet loss on its way up is not alerted beside a dead spine

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_leafs_loss_on_its_way_up_is_named_beside_a_dead_spine`
- **Known issue:** Beside a dead spine, quiet loss on a leaf's uplinks may not be alerted until the spine is drained.

**How it showed.** 0.3% on the way up from a leaf, one of whose two spines was dead, was not alerted. Its margin stayed below 0.

**Cause.** The replies that the dead spine takes were last copied by the same leaf. They are known to be the spine's, but still count when
the losses are scaled down to 40 (`weigh._mix`), so that the leaf's own 147 weigh as 3.

**Left to try.** Leave them out of that scale. That also magnifies any error in the dead switch's rate, which is how sound switches
were paged before, so it needs a sweep of `beside-loud`. None was run.
