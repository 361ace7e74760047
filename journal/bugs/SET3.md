# SET3: Hosts lost their IPv6 addresses unsaid, and their ToR read healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_dropped_input.py`
- **Found by:** a test with outside inputs

**How it showed.** A host with both families was probed only in IPv4, and nothing said so.

**Causes and fixes.**

- `import-netbox` did not ask for the status `slaac`. It does now, and any primary or loopback address in a family that none of the host's ports has gets a line.
- It chose one interface of a port for both families. It now chooses for each family.
- A plain list with unequal counts dropped its IPv6 addresses. It is refused now, but only where IPv6 is probed: elsewhere nothing is lost, and `check` already says that the family is not tested.

**Cost.** Such a file must be mended before the upgrade. A case of `test_ipv6_addresses.py` asserted the dropping, and now asserts the refusal in the test above.
