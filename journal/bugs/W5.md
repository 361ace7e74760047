# W5: Maintenance does not hold back every page

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_warning_does_not_become_a_page_while_its_switch_is_in_maintenance`, `tests/lab/sim/test_alert_life.py::test_the_neighbour_of_a_switch_in_maintenance_is_not_named_for_their_link`

**How it showed.** An open warning rose to critical. And the sound neighbour was paged for its link to the switch, though
docs/topology.md says that neighbours are not blamed.

**Cause.** `alerting._tell` held back only a new alert on the switch itself.

**Fix.** It also holds back a rise to critical, and an alert on the far end of a link. (Commit 9e022a1.)
