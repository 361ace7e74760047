# N700: Sound leaves are paged when all the ToRs of their pod die together, even in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_dark_pod.py::test_no_leaf_is_blamed_and_each_tor_gets_a_notice`, `tests/lab/sim/test_dark_pod.py::test_nobody_is_paged_if_they_are_in_maintenance_nor_when_they_come_back`, `tests/localizer/test_proof.py::test_what_was_bound_for_dead_tors_counts_against_no_part_of_a_leaf_but_its_link_to_one`
- **Found by:** a tester of the core, on real processes

**How it showed.** Four ToRs went down at once. Within 2 s both of their leaves were paged for a black hole, and no ToR was. In the simulator a pod's only leaf was paged too.

**Cause.** The weighing charges for each switch that it supposes at fault, as if they failed apart. Two leaves were so cheaper than four ToRs, though ToRs that share their power die together.

**Fix.** The localizer notes when a switch shows no sign of life: loopbacks die on all its links from above, and it has passed no probe since (`Evidence.lifeless`).
A probe that was bound for it then, and that it may have lost, is no proof against the switch before it, also once it is back (`_were_bound_for_the_dead`).
It still counts against the link between them, since that alert names both ends. The ToRs get an `ambiguous_loss` notice, and do not read `out_of_service` meanwhile.

**An attempt that failed.** At first every fault on one port was exempt. On real processes a leaf was then paged for its link from a spine.

**Cost.** Leaves that all do drop everything going down were paged, by the same guess. They now get the notice instead: see [N701](N701.md).
