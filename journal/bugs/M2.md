# M2: Sound ToRs read `partial` for ten seconds beside a dead border

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_sound_tors_are_healthy_beside_a_dead_border_though_a_spine_has_no_mirror`, `tests/lab/sim/days/test_days.py::test_a_random_scenario_keeps_the_promises[border-dies]`

**How it showed.** 34% of the undisturbed switches were not healthy, against a limit of 5%.

**Cause.** There were five. `healthy.LossBounds` kept 4,000 losses a period for revising, and a dying border loses 6,900, so the
rest stayed on the ToRs. Queued repeats of a lost loopback went round the fault, so the loss fell on sound switches. Marked probes
for a doubted switch began only when its old credit had gone. A lone reply was put on its ToR when the leaf's copy was merely
late. And `proof._spares_few_links` looked only at a link's way out, which held the border's alert back by up to 2 s.

**Fix.** One commit for each. Run by run the share fell to 20%, 10%, 8% and 3.8%. The tests above hold the sum. The first and last parts have their own,
in `tests/localizer/test_healthy.py` and `test_proof.py`. (Commits 0d23b37, d2a8e7b, 71c617c, c0c25e9, 719f0a7.)

**Cost.** The last part loosens a control, and was among the suspects for the false pages of X4.
