# SAFE18: A drain that takes all of a server's IPv6 is `safe`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_a_drain_that_takes_all_of_a_servers_ipv6_is_not_safe`

**How it showed.** An independent test of the clients and connectors drained the only one of a server's two NICs that has an IPv6 address.

**Cause.** A server's ports were counted without regard to their families.

**Fix.** Such a drain is `unknown`, and says which family the server would lose.

**Cost.** None.
