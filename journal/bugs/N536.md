# N536: Without IP-in-IP, a dead spine that comes back as a black hole for what goes up gets an all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_dead_spine_that_comes_back_as_a_black_hole_is_not_cleared_without_ip_in_ip[up]`
- **Found by:** a tester of the operator's tools, attacking the fix of N531

**How it showed.** On real processes the alert resolved after 45 s, twice in two runs, while the spine ate 30% of the replies' flows.

**Cause.** [N531](N531.md)'s fix looked only at runs that vanish on their way down to the switch.

**Fix.** Those that vanish on their way up to it count too, unless loopbacks test that way. In the simulator the alert now also stays open for a black
hole of 2%, for random loss of 5%, and at a leaf.

**Cost.** As N531's: where no loopback gets, a mended switch's alert stays open while its twin eats runs ([N541](N541.md)).
