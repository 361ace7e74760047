# REC2: A leaf that is back from the dead is on no path that is in use

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_a_dead_tor_that_carries_traffic_again_is_in_use_though_its_alert_is_open`

**How it showed.** An independent test of the commands, on real processes, found it. For 50 s after a leaf had hung for one, a pod's last uplinks could be reserved.

**Cause.** An open `down` alert was taken to mean that the switch carries nothing, but an alert outlasts its fault.

**Fix.** A dead switch is out only while it is probed and no traffic is seen on it.

**Cost.** None.
