# N835: When both leaves of a pod drop everything going down, with its copies, none is alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_leaves_that_drop_all_going_down_with_its_copies_are_paged`
- **Found by:** varying the case of [N830](N830.md), in the simulator
- **Known issue:** If all the leaves of a pod drop everything that goes down, and its mirror copies too, there may be no alert and no `ambiguous_loss` notice. The pod's ToRs may read `out_of_service` though nobody switched them off.

**How it showed.** Both leaves dropped all that went down, with the copies. On 5 runs of 5 no leaf was alerted. On 4 the sound ToRs got an `out_of_service` notice, after 6 to 9 s.

**Cause.** Not traced. Probably the pod's hosts all count as silent, and a probe to a silent host is evidence against no leaf, as in [N27](N27.md). The loopbacks that die then look as they would on shut links.

**Left to do.** No fix has been tried. One should be possible: the spines' egress copies show which leaf each routed probe was sent to, and it made no copy.
