# N957: A switch that was off beside its dead twin is paged as it comes back

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_a_switch_is_still_known_to_be_off_if_its_maintenance_ends_in_the_gap`, `tests/lab/sim/test_side_by_side.py::test_a_switch_that_was_off_beside_its_dead_twin_is_not_named_when_it_is_back`
- **Found by:** the tests, once several changes were merged

**Cause.** Loopbacks that died while routing went round a switch were left out only if a known cause explained them, and none of its links read as dead. Its links come back one by one, and the first deaths are explained by nothing.

**Fix.** No whole run of loopbacks from that time counts against it, nor one from the next quarter of a second, since its return is told of late.
