# N90: The leading localizer compiles the control for loud neighbours at its first fault, and is blind meanwhile

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/cli/test_warm_up.py::test_a_run_with_faults_a_shut_link_and_congestion_compiles_nothing_more`

**How it showed.** On real processes, after a fresh `hopsight compile`: 25 s of blindness. The fix for X4 brought it.

**Cause.** Its new loops were not in the warm-up.

**Fix.** They are, and the test asks that of every control, also of those that its scenario does not need.
