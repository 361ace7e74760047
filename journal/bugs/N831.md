# N831: Sound leaves are paged when all the ToRs of their pod drop large packets, or one class

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_no_leaf_is_paged_for_the_mtu_of_all_its_tors`, `tests/lab/sim/test_cut_off_pod.py::test_no_leaf_is_paged_for_a_class_that_all_its_tors_drop`, `tests/lab/sim/test_cut_off_pod.py::test_no_leaf_is_paged_for_the_mtu_of_one_class_at_all_its_tors`, `tests/lab/sim/test_cut_off_pod.py::test_nobody_hears_of_it_if_they_are_in_maintenance`, `tests/lab/sim/test_cut_off_pod.py::test_one_leaf_with_that_mtu_is_paged`
- **Found by:** a tester of the core, on real processes

**How it showed.** Four ToRs dropped every large packet with its copy, as after a mistake in their MTU. About 10 s later a leaf or both were paged for a black hole, on 2 seeds of 3; on the third nothing was said. It was the same for one class.
Maintenance of the ToRs did not hold back a page for a leaf.

**Cause.** As in [N700](N700.md), two leaves were cheaper to suppose than four ToRs. That fix asks whether a ToR shows any sign of life, and these passed all their other traffic.

**Fix.** The outages of [N830](N830.md) are kept for each kind of traffic: all of it, large packets, each class, and its large packets. Each ToR that is not in maintenance gets an `ambiguous_loss` notice that says which kind, after about 4 s.

**An attempt that failed.** At first large packets of one class were no kind of their own, and a leaf was still paged for those on 1 seed of 5. They still are none below leaves that end no IP-in-IP, since only a loopback shows that they pass.

**Cost.** Leaves that all do drop such traffic on its way down were paged, by the same guess; so was a pod's only leaf. They now bring the notice instead, unless they make egress copies: see [N701](N701.md).
