# N531: Without IP-in-IP, a dead spine that comes back as a black hole gets an all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_dead_spine_that_comes_back_as_a_black_hole_is_not_cleared_without_ip_in_ip`
- **Found by:** a tester of the localizer's fixes, in the simulator

**How it showed.** The spine's alert resolved while it ate 30% of the flows.

**Cause.** Runs that it eats whole name no spine, while those that get through count for it ([N480](N480.md)).

**Fix.** Its clean spell does not begin while runs keep vanishing on their way down to it. The test, which is the tester's, fails without the fix.

**Cost.** Where no loopback gets, a mended switch's alert also stays open while its twin eats runs.

**Second reading.** For a leaf, runs that vanish below its spines in any pod keep its alert open. And the rule needs about eight lost runs a second: a
smaller black hole was not tried.
