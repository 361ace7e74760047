# N834: Sound ToRs are paged when both leaves of their pod drop much of what goes down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_no_tor_is_paged_when_both_leaves_drop_much_of_what_goes_down`, `tests/lab/sim/test_cut_off_pod.py::test_tors_that_drop_much_are_paged_if_one_of_their_pod_does_not`
- **Found by:** varying the case of [N830](N830.md), in the simulator

**How it showed.** Both leaves dropped 50%, 90% or 99% of what went down. All four of their sound ToRs were paged, on 5 runs of 9. At 99% one run had no notice either.

**Cause.** The weighing seldom tells the two sides apart, but it is repeated many times a second. Once chance has proved one ToR, the next is cheaper to suppose. Some probes passed, so [N830](N830.md)'s fix did not apply.

**Fix.** `evidence/pods.py` also measures the share of routed probes that each ToR and each leaf loses between the two levels. If over three quarters of the ToRs lose, most of them over a sixteenth,
and no leaf in use loses under a quarter of what another does, those losses prove nothing against either side. Each ToR gets an `ambiguous_loss` notice, after about 4 s.

**Cost.** ToRs that all do drop so much with their copies were paged on some seeds, by the same chance. They now get only the notice, like the leaves of [N673](N673.md).

**Not tried.** Below a sixteenth the weighing decides alone, as before. The tests of N673, at 5%, are all that was run there.

**A bug of the first fix.** Mirrors that stopped above stalled hosts looked like such loss, and the whole pod got a false `ambiguous_loss` notice: `test_a_random_scenario_keeps_the_promises[innocent-2]` failed.
Where loopbacks go, some of them must now be lost too.
