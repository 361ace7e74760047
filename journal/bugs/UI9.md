# UI9: A second click acts on the row that has moved up

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_clicks.py::test_a_second_click_does_not_acknowledge_the_alert_that_has_moved_up`

**How it showed.** Two clicks on the top Acknowledge, 0.4 s apart, acknowledged two alerts. Lift did the same.

**Cause.** Rows move as soon as their state changes.

**Fix.** Any button that comes to lie where another was ignores the pointer for 1.2 s. Freezing the rows under the pointer was rejected, since a touch screen has no pointer, and a new alert would be held back.
