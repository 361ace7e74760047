# N324: Alerts are resolved while no copy arrives

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_no_all_clear_is_given_while_no_copy_arrives`
- **Found by:** a tester of the latest fixes

**How it showed.** On real processes, twice: 30 s after every mirror had stopped, the alert of a ToR that was still losing 1% of its replies was
resolved, though hopsight said that it was blind.

**Cause.** Probes through a followed switch are counted without copies, but a loss with no copy is not put on it. So it seemed clean.

**Fix.** While no copy arrives from any switch, such probes count for nothing. The tester's case now resolves no alert. The test fails without the
fix.
