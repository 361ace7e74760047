# ASK4: A drain, `verify` and the server's page ignore `host_moved`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_servers_ports.py::test_nothing_reassures_about_a_server_that_is_seen_under_another_tor`

**How it showed.** An independent record of clients' requests. A server was under a ToR that the topology had as empty. Draining that ToR was `safe`, the listed port passed, and the server's page was `clear`.

**Cause.** Nothing in the API read that notice.

**Fix.** The record of known parts has the moved servers. All three answer `unknown`, with the reason.
