# CLI7: A localizer's wrong clock moves its alerts on the timeline

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_clocks.py::test_an_alert_is_kept_at_the_time_it_came_whatever_its_writers_clock`

**How it showed.** An independent record of clients' requests found it, on real processes. With the analyzers' machines 120 s ahead, the timeline lacked an open alert, and `between --since 15s` knew of no fault.

**Cause.** An alert's span came from its events' times, and all else from the api node's clock.

**Fix.** An event whose time is over 5 s outside that in which the api node learnt of it gets the node's time.

**Left.** A node that has just started, or was blind, cannot bound how old an event is. If the writer's clock is behind, the alert then begins too early by as much. If it is ahead, an ended alert is filed a second time, later: an independent attempt to break this fix showed that twice, on real processes.
