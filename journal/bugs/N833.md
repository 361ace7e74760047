# N833: A pod that is cut off for one second in four gets no notice, or its sound ToRs are paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_a_pod_that_is_cut_off_for_one_second_in_four_has_a_notice_that_stays`
- **Found by:** a tester of the core, on real processes

**How it showed.** All the ToRs of a pod went down for 1 s in every 4, and there was neither alert nor notice. In the simulator that was so on 3 runs of 6, with the ToRs or the leaves at fault.
In the other three the ToRs were paged, and in one of those they were sound.

**Cause.** The notice of [N701](N701.md) waits for 3 s without a sign of life. The pages were [N830](N830.md).

**Fix.** The second outage within 30 s brings an `ambiguous_loss` notice for each ToR, which stays until 10 s after the last. Outages during maintenance do not count.

**Cost.** ToRs that do flap together were sometimes paged, by luck. They now always get the notice, and no page.
