# W12: After maintenance, a lasting fault is slow to be alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_fault_that_outlasts_maintenance_is_alerted_at_once`

**How it showed.** It took 8 s in the simulator. The audit saw 13 s, and never.

**Cause.** `alerting.held` left the switch's trial with only the few probes that follow a known fault.

**Fix.** The fault is proved again as soon as maintenance ends. (Commit 181d467.)
