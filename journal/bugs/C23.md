# C23: A switch that leaves the topology is called clean, and its alert cannot be acknowledged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_terminal.py::test_an_alert_that_ends_because_its_switch_left_the_topology_is_not_called_clean`, `tests/api/test_removed_switch.py::test_an_open_alert_can_be_acknowledged_after_its_switch_has_left_the_topology`

**How it showed.** The open alert of a removed or renamed switch could not be acknowledged. When it ended, the switch was said to
be "clean again".

**Cause.** `api.acknowledge` refused a switch that is not in the topology, and `wording.describe_event` worded every end alike.

**Fix.** An open alert can always be acknowledged, and such an end is not called clean. The alert still ends only once every
prober has the new topology, as is documented. (Commits 42a45ae, 18970c1.)
