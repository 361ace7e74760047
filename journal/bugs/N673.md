# N673: When both leaves of a pod lose on their way down, there is no alert, and at equal rates no notice

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_twin_leaves.py::test_leaves_that_lose_at_equal_rates_give_their_pod_a_notice_that_stays`, `tests/lab/sim/test_twin_leaves.py::test_the_worse_of_two_leaves_that_lose_at_unequal_rates_is_paged`; expected to fail: `tests/lab/sim/test_heavy_loss_still_missed.py::test_all_leaves_of_a_pod_that_lose_alike_on_their_way_down_are_paged`
- **Found by:** a tester of the core, on real processes
- **Known issue:** If all the leaves of a pod lose some percent on their links down, at about the same rate, none is alerted: its ToRs could be losing that. The pod gets `ambiguous_loss` notices.

**How it showed.** Both leaves lost 5% as probes left for the ToRs. The pod only read `partial`. At 5% and 2% a notice came and went.

**Cause.** Each weighing gives the losses to the leaves or to the ToRs, so the trials of both keep beginning again. The notice asked for one trial that had been promising for 3 s without a break.

**Fix.** The 3 s run on through breaks of under 5 s, and the notice stays for as long (`Notices._of_lasting_doubts`). That ends once a fault is proved at the switch or beside it.
Only the notice changes, and no probe. In the simulator it came 4 s after the loss began; on real processes, on a busy machine, after 9 s.

**Cost.** The notice outlasts its loss by up to 5 s.

**At unequal rates.** At 5% and 2% the worse leaf's margin was between -8 and 1, where it needs 8. One cause that is alike on all the ToRs costs less than two faults, and the 40 losses that a
loud fault's weighing counts do not make that up. Counting more would also magnify the errors in the links' counts, and could page a sound leaf above lossy ToRs.

**An attempt that failed.** To count up to 160 losses where the only other cause is one alike on the whole layer, and the leaves' mirrors are sound. On one seed both leaves were paged, after 7.6 and 8.1 s;
on the other neither was, in 8 s. No leaf was paged in two runs with lossy ToRs. That was too little gain for the risk, and it was not kept.

**The notice at equal rates** came from trials that keep beginning again, and on other draws it took 12 s. The pod's own measure of its loss now gives it, from a quarter of the share at which such losses stop counting as proof: after 4 s in that run.

**Fix at unequal rates.** One cause in all the ToRs would take as many of the same routed probes from every leaf. A leaf that loses a third more than another, by four standard deviations and on more than one link, is weighed without the ToRs as rivals (`inference/worse_leaf.py`).
At 5% and 2% both leaves are paged after 4.2 s, and after 3.1 s in a pod of five ToRs.

**The first version paged sound leaves,** in two of seven runs with lossy ToRs: one leaf had been off, or its mirror had, so it had fewer losses in the last 5 s. The count is now only of an unbroken time in which all carried as many probes, and their mirrors worked.

**A sound leaf was paged without it too,** in one run of three: both ToRs lost 4%, and the leaf had just come back. Its margin against all the ToRs swings by more than the 8 that it needs. In a pod of several leaves such losses now prove nothing from 1.6% up, where it was 6%.

**What is left.** At equal rates the ToRs would give the same packets, and the pod has only its notice. At 20% and 8% the first version paged only the worse leaf.
