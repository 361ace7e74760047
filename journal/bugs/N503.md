# N503: A request that waited behind a thousand connections at a paused api node undoes later changes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_given_up_requests.py::test_a_request_that_waited_behind_thousands_of_connections_undoes_no_later_change`
- **Found by:** a tester of the clients and connectors

**How it showed.** A plain `PUT /maintenance` took effect after a start and an end that the other node had confirmed, and muted the switch for 4
hours.

**Cause.** The node remembered a pause for one second, and the queue of connections took longer than that to accept.

**Fix.** It goes by what it knew when no connection was last seen waiting. The test fails without the fix.
