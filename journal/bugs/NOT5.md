# NOT5: One ToR's heavy loss is told as outages of its whole pod

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_one_tors_heavy_loss_is_no_outage_of_its_pod`

**How it showed.** In `bundles:63200001` a ToR dropped 61% of its large packets. The pod's two others had `ambiguous_loss` for most of a minute.

**Cause.** An outage needs losses at two of three ToRs, and the faulty one counted as one of them.

**Fix.** For a notice, two ToRs with no known fault must have lost probes; beside a faulty one, eight in all. Without that count the notice came again when the draws moved, on three stray losses. Which losses an outage voids is unchanged.
