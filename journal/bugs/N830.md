# N830: Sound ToRs are paged as down when both leaves of their pod drop everything going down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_sound_tors_are_not_blamed_beside_a_dead_one_when_both_leaves_drop_all_going_down`, `tests/lab/sim/test_cut_off_pod.py::test_the_one_tor_that_does_not_come_back_with_its_pod_is_paged`
- **Found by:** a tester of the core, on real processes

**How it showed.** One ToR of four was dead. Then both leaves began to drop all that goes down, and within 6 s the three sound ToRs were paged as `down`. In the simulator it was so on 3 seeds of 3, with the loss at the leaves' ingress.

**Cause.** [N700](N700.md) kept such losses from proving anything against the leaves, but not against the ToRs. One ToR was proved on a dozen loopbacks, and each that was known made the next one cheaper to suppose.

**Fix.** `evidence/pods.py` notes a pod's outages: for over half a second, whole runs die between every leaf in use and most of the ToRs (or four), and no probe is known to have got into any ToR.
What is lost between the two levels then proves nothing against either (`_were_lost_with_their_pod`). A ToR that had stopped earlier is no part of the outage, and keeps its alert.
Where loopbacks go, some must die too: mirrors that stop above silent hosts are no outage. If only one ToR was left, it is still named: that is one cause, and its leaves would be several.

**Cost.** For 30 s after an outage, a loss between that pod's leaves and ToRs counts only once other probes have passed for a second. So a ToR that does not come back with the others is paged that much later.
ToRs that die within a second of each other, and leave none alive, get the notice of [N701](N701.md) and no page.
