# BRK2: A server's maintenance moves to another server at a change of topology

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_two_ports.py::test_a_ports_maintenance_does_not_pass_to_a_server_that_comes_to_have_its_ports`
- **Found by:** an independent attempt to break the fix of [ASK2](ASK2.md), on real processes

**Cause.** That fix stored a port by its interface. One without a name goes by its position, which another server's port may come to have. That server's page was then held back.

**Fix.** A port is stored by its host and its address.
