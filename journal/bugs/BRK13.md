# BRK13: Taking one of a server's two ports out of the topology pages its held-back alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_two_ports.py::test_a_ports_maintenance_still_holds_its_own_alert_back_once_the_port_has_left_the_topology`
- **Found by:** an independent attempt to break the fix of [ASK2](ASK2.md), on real processes

**Cause.** With one NIC left, the alert was taken to be for that one.

**Fix.** An alert for a port that has left stays held back by the maintenance of a port of that host that has left.
