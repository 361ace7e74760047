# BRK10: Beside an api node of 0.2.0, the maintenance of a server with two NICs holds back no page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_two_ports.py::test_the_maintenance_of_the_whole_server_is_stored_as_the_last_release_reads_it`
- **Found by:** an independent attempt to break the fix of [ASK2](ASK2.md), on real processes

**Cause.** That fix stored a record for each port, which such a node does not know.

**Fix.** A server that is named as a whole has one record, as before. Such a node still pages for a single port in maintenance.
