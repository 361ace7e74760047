# CLI7: A localizer's wrong clock moves its alerts on the timeline

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_clocks.py::test_an_alert_is_kept_at_the_time_it_came_whatever_its_writers_clock`, `tests/repair/test_clocks.py::test_a_node_that_restarts_does_not_file_an_ended_alert_again`

**How it showed.** An independent record of clients' requests found it, on real processes. With the analyzers' machines 120 s ahead, the timeline lacked an open alert, and `between --since 15s` knew of no fault.

**Cause.** An alert's span came from its events' times, and all else from the api node's clock.

**Fix.** An event whose time is over 5 s outside that in which the api node learnt of it gets the node's time.

That left out a node that had just started, or was blind: it began an open alert too early, or filed an ended one a second time. Each stretch of the timeline now says how far the alert feed had come.
Such a node takes an open alert's start from there, files no alert again that had ended, and bounds later events by that time.
