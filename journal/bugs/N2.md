# N2: A drill ends in a traceback in place of its verdict

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/lab/checks/test_checks.py::test_no_check_changes_the_history_that_another_is_reading`

**How it showed.** Two runs of `larkfield` in three ended with `dictionary changed size during iteration`.

**Cause.** The checks run side by side. One looked up a faulty switch that had no alert, which added it to the table that a new check was going through.

**Fix.** A look-up adds nothing.
