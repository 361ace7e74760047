# X8: Evidence that the wire does not bear out

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_what_is_told.py::test_an_alert_for_corruption_lists_no_probe_that_another_switch_then_dropped`

**How it showed.** In `real-gear:700006` the check bore out 3 of the 8 probes in an alert for corruption, and in `production:2600013` 5 of 8.

**Cause.** The others were changed where the alert says, and then dropped by another switch. Their outcomes point there, and the lab records only
that last fate.

**Fix.** If two or more of the changed probes came home, only those are listed. The two seeds were not run again. Probes whose checksum fails never come
home, so an alert for those can still list one that was also dropped. For `real-gear:400000`, see [W16](W16.md).
