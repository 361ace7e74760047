# N551: A leaf that dies a second after two others of its pod are switched off is paged late or never

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dead_twins.py::test_a_leaf_that_dies_just_after_two_others_go_off_is_paged_in_time`
- **Found by:** a tester of the fix of [N790](N790.md)

**How it showed.** Four leaves a pod. On real processes it was paged after 1.5 to 7 s in three runs, and not within 13 s in two, one of them short of CPU. In the run that was looked at it did not read healthy, and waited for `rival`.

**Cause.** Not traced, and no fix was tried. It is there with and without N790's fix.

**Since then.** Its test has passed on three different sets of draws. No change was aimed at it, so which one mended it is not known, and it was not run again on real processes.
