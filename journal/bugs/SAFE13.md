# SAFE13: The ports of a server with only IPv6 addresses are not found

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_the_ports_of_a_server_with_only_ipv6_are_parts_like_any_other`

**How it showed.** An independent test of the clients and connectors drained both ports of such a server, and got `safe`. A page for one of them had no `team` label, and `verify` of the server answered 500.

**Cause.** A port is named `HOST/ADDRESS`, and only an IPv4 address was taken off again. The place then had no NIC.

**Fix.** The name is split for either family.

**Cost.** None.
