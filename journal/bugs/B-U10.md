# B-U10: A dual-stack host is refused, with wrong advice

- **State:** fixed
- **Kind:** other
- **Test:** `tests/topology/test_check.py::test_ipv6_addresses_beside_ipv4_ones_change_nothing`
- **Found by:** a trial as a new user

**How it showed.** A host with an IPv4 address for each port and one IPv6 address was refused, and told to "name it in `ports` once for each address".

**Cause.** Every address was counted as a NIC.

**Fix.** IPv6 addresses beside IPv4 ones are passed over, for hosts, switches and probers.
