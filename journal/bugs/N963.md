# N963: An alert never gains a class that its first proof could not show

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_alert_life.py::test_an_open_alert_stops_saying_one_class_or_one_way_when_others_are_lost`
- **Found by:** the tests, once several changes were merged

**Cause.** The first proof came before any other class had been probed, and a class was no reason for an update.

**Fix.** In its first 10 s an alert that has never named a class is updated once one is shown.
