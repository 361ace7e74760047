# N533: Until a dead border is proved, nearly every ToR reads `partial`

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_simulation.py::test_no_alert_rests_on_old_clues_or_on_one_burst[border-dies]`; `tests/lab/sim/test_simulation.py::test_when_a_border_dies_no_alert_is_wrong_or_late` holds every other check of that case
- **Found by:** the test suite, after the fix of W13
- **Known issue:** For up to two seconds after a border dies, nearly every ToR can read `partial`, as if its hosts did not answer.

**How it showed.** `border-dies` passed at b9187e1. Now 6% of its readings of undisturbed switches are not healthy, where 5% is allowed. No alert is
wrong or late.

**Cause.** The border is proved 2 s after its death, where it was within a second, and meanwhile 22 of 24 ToRs read `hosts_not_answering`. Without the
probes that [W13](W13.md)'s fix sends half a minute earlier, the case passes; they change the random draws. Why the proof then takes longer is not
known.

**An attempt that failed.** Allowing for a dead switch as soon as it is proved, without waiting for its mirror's silence, changed nothing, since the
proof is what is late.

**Why W13's fix stays.** It mends a wrong answer, which is worse. The test and its limit are unchanged.
