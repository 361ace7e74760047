# R15: An alert's chart of loss stays empty for ten seconds

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_rechecks.py::test_an_open_alerts_totals_keep_growing_and_give_its_loss`

**How it showed.** The chart of a quiet fault stayed empty, or stood still.

**Cause.** The alert's totals grew only when a count of probes ended.

**Fix.** They include the count that is under way. (Commit 8f0e550.)
