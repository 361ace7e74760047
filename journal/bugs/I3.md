# I3: Loss on a link that is all of one side of a switch is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_ordinary_fabrics.py::test_a_top_switch_that_loses_on_its_way_to_the_only_prober_is_named`, `tests/lab/sim/test_ordinary_fabrics.py::test_loss_on_a_tors_only_uplink_is_named`

**How it showed.** The switch read `partial`, with no notice. One case was a top switch without egress copies, on its way to the
only prober: 4 of 4 runs, at 0.1% and 5%. The other was a ToR's only uplink.

**Cause.** The whole side and the link fit the losses alike. `fit.best_fault` preferred the side, and the link's far end then
stayed a rival that could not be ruled out.

**Fix.** The link is weighed too, and can be named. [R13](R13.md) mends that further. Two probers of which one is dead are a case
of their own, I21. (Commits fe41d20, 672040a.)
