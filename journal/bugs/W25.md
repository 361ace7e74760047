# W25: A fault that was never alerted counted as merely late

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_an_alert_that_comes_late_is_not_one_that_never_came`

**How it showed.** W1 and W3 made no run `wrong` in a sweep's table.

**Fix.** `every_fault_alerted` fails a due fault that never gets an alert of the severity that is due, and is no check of lateness.
`alerts_in_time` still fails it too.

**Cost.** A sweep's `wrong` cannot be compared with older ones.
