# GAP5: An api node that wakes in a second outage can page an alert that has ended

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_standing_in.py::test_an_event_that_waited_at_a_paused_node_is_as_old_as_its_request`
- **Found by:** one failure of `test_an_api_node_that_missed_the_end_of_one_outage_pages_nothing_of_it_in_the_next` on a busy machine

**How it showed.** An api node was paused just after an unconfirmed page, and woke in the next outage, after the all-clear. It paged the alert again.

**Cause.** The alert had an update 1.8 s after its firing, and that request waited in the paused node's socket. The node served it a minute later, and an event that has just been taken is paged for 10 s.

**Fix.** Each answer of an api node has the time by its own clock, and the next request gives that back. An event counts as taken at that time, which is about a second earlier unless the request was held up.

| option | why not |
| --- | --- |
| go by the event's own `at` | a localizer whose clock is behind would get no page out |
| drop a request whose sender has hung up | the node may read the request before the end of the connection, and a proxy hides that end |
