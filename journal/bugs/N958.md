# N958: A pod that loopbacks had just been visiting waits for late replies

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_sound_tors_are_not_blamed_beside_a_dead_one_when_both_leaves_drop_all_going_down`
- **Found by:** the tests, once several changes were merged

**How it showed.** Both leaves of a pod dropped everything on its way down, loopbacks too. The pod's page had not come after 6 s, and a dead ToR's alert was updated to list silent hosts as a cause, with probes that the leaves had dropped.

**Cause.** Hosts and mirrors are a possible cause only where no loopback visits. That was judged by the present, in which the fault itself stops them.

**Fix.** It is enough that loopbacks came back until the switch stopped. The page comes after 3.8 s.
