# PACE2: One failed prober of eight moves up to half of the racks, and slows all the others

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/plan/test_racks.py::test_among_many_probers_only_the_racks_of_those_that_fail_change_hands`, `tests/prober/test_pacing.py::test_a_busy_prober_takes_over_a_few_racks_at_the_pace_that_healthy_needs`, `tests/lab/sim/test_many_probers.py`

**Found by** an independent review of the code.

**How it showed.** At full size, three of the ten slowest faults began while a prober was away.

**Cause.** The racks were shared out evenly again, and each that changed hands got little follow-up for 1.3 s. The other probers also fell to 84% of their pace at once, so every cell searched as if it were starved.

**Fix.** Each prober keeps its racks, takes a part of the failed one's, and stays at the pace that `healthy` needs. [The runs](../what-the-probers-send.md).

**Cost.** A report has one more field. With under five probers, with more than two away, with racks that only some probers reach, and during an upgrade, shares are even as before.
