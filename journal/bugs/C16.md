# C16: A paused api node starts maintenance after its client has given up

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_given_up_requests.py::test_a_node_that_wakes_does_not_start_maintenance_for_a_client_that_has_gone`

**How it showed.** The command failed and hung up. When the node woke it silenced the switch for 4 hours, though docs/topology.md
says that such a request is dropped.

**Cause.** `api._as_of` did not look whether the client had gone, if the request had `as_of`.

**Fix.** It looks in either case. (Commit 70a8e27.)
