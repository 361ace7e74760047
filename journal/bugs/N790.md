# N790: A switch that dies as its twin is switched off in maintenance is not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dead_twins.py::test_twins_of_which_one_is_in_maintenance_share_one_true_page`
- **Found by:** a tester of the core, in the simulator

**How it showed.** In eight runs of eight, with two or three spines to a plane, both got only [L19](L19.md)'s notice.

**Cause.** No probe shows which of the two is off.

**A fix that was undone.** The one in maintenance was taken for the one that is off, and the other was paged after 1.4 to 1.9 s. That paged a switch that was merely off in three settings:
if the one in maintenance is the one that dies; and, as a tester of the fix found, if both are off and the one in maintenance comes back dead, or a third dies a second later.
The first brings the same packets as this bug, so no fix can page here and not there. A false page is worse than a notice.
`test_nor_is_the_one_that_is_off_if_the_one_in_maintenance_dies` holds that. Since the undoing the tester's two cases name no sound switch, in two seeds each; the third dead leaf is paged late, after 7 and 13 s.

On real processes the case of the twin that comes back dead paged the other in 3 runs of 4 with the fix, in 2 of 4 before it, and in 0 of 3 since the undoing. That is too few to call it cured: see [L19](L19.md).
The late third leaf is [N551](N551.md).

**Fix.** The two share one page, filed under the one that is not in maintenance. It is true whichever is dead: see [two-causes.md](../two-causes.md).
