# NET1: After a change of topology, the alert for a dead prober's link is resolved

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_changing_topology.py::test_the_alert_for_a_link_to_a_dead_prober_outlasts_a_change`, `tests/lab/sim/test_changing_topology.py::test_the_last_releases_alert_for_a_link_to_a_dead_prober_outlasts_a_change`, `tests/localizer/test_new_topology.py::test_a_link_is_followed_though_its_alert_names_the_whole_switch_for_two_faults`
- **Found by:** an independent test of the fix for [COR1](COR1.md), on real processes

**How it showed.** A border lost 5% on its link to a prober, and was paged. That prober was killed, and a topology without one far server was applied. The alert was resolved 73 s later, while the fault lasted.

**Cause.** Another topology numbers the ports anew, so a successor finds an alert's part by its `peer` or `chip`. But an alert can be followed at a port that it does not name: a prober's, that of a line chip which was not shown surely enough, or that of the second of two faults. The successor then followed a whole side, or the whole switch, whose other ports were clean.

**Fix.** Each part keeps the name at the far end of the port that is followed, in `signature_peer`. If the topology loses that link, the all-clear says so.

**Cost.** One more field in an event. An alert that 0.2.0 wrote or acknowledged last does not have it. After a change of topology, such an alert does not end while any of its switch's probers is down.
