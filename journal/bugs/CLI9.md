# CLI9: A drain is `safe` over the unmeasured port of a server with a probing limit

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_the_port_of_a_server_that_is_probed_less_is_not_relied_on`

**How it showed.** An independent test of drains found it on real processes. That port dropped 5%, and the drain of the server's other one was `safe`.

**Cause.** The drain went by the ToR's bound for its ports, which leaves out those that are probed less.

**Fix.** Such a port is not relied on.
