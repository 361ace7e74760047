# N923: After a restart, a switch that is off and in maintenance is no longer known to be off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_a_switch_in_maintenance_is_known_to_be_off_and_its_twin_that_dies_in_the_gap_is_paged`, `tests/lab/sim/test_off_across_a_restart.py::test_a_switch_is_still_known_to_be_off_if_its_maintenance_ends_in_the_gap`
- **Found by:** a tester of the fix of [N900](N900.md), on real processes

**How it showed.** One of three borders or spines was put in maintenance and switched off, and the analyzers later restarted. A twin that died in the gap was never paged (2 runs of 2).
If the twin was dead already and the maintenance ended in the gap, the one that was off got a critical page (4 of 4).

**Cause.** N900's fix goes by the reason `out_of_service` in the last view, and `maintenance` takes that reason's place.

**Fix.** The view also names the switches whose `maintenance` hides that they are off. Both tests fail without the fix; the simulator does not show the false page itself.

**Cost.** The view has one more field. Older views are still read, but an older node cannot read a new one: upgrade all nodes together.
