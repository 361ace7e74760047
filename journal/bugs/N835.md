# N835: When both leaves of a pod drop everything going down, with its copies, none is alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_leaves_that_drop_all_going_down_with_its_copies_are_paged`
- **Found by:** varying the case of [N830](N830.md), in the simulator

**How it showed.** Both leaves dropped all that went down, with the copies. On 5 runs of 5 no leaf was alerted. On 4 the sound ToRs got an `out_of_service` notice, after 6 to 9 s.

**Cause.** Not traced. Probably the pod's hosts all count as silent, and a probe to a silent host is evidence against no leaf, as in [N27](N27.md). The loopbacks that die then look as they would on shut links.

**Fix.** A probe for a silent host now counts against the leaf that it was sent to, once nothing has passed any ToR of that pod for 3 s and the leaf, whose mirror worked, copies none of them (`evidence/cuts.py`).
Both leaves were paged after 2.8 s. The same cause had left the second of two dead leaves without a page. And a switch is called `out_of_service` only if loopbacks are seen to get as far as its links.
