# PACE1: A starved prober sheds nearly all of its probes, and faults are paged late or never

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_pacing.py::test_in_a_large_fleet_a_prober_that_stays_late_whatever_it_sheds_keeps_enough_to_find_faults`, `tests/prober/test_pacing.py::test_in_a_large_fleet_top_ups_go_before_the_baseline_and_only_for_a_lasting_delay`

**Found by** a trace of the pacer, in drills of an eighth of the fleet on two cores.

**How it showed.** The pace fell to 12%, the prober stayed 0.25 s late, and 10 of 48 faults were not paged in 10 s.

**Cause.** Part of a prober's work is the same at any pace, so shedding did not end its lateness, and the pacer went on. Below 29% it cut boosts and orders too. Its first step had shed nothing, while top-ups grew with the time that it lost.

**Fix.** A large fleet's prober sheds its top-ups first, and its baseline no further than 60% of the lean pace. [The runs](../what-the-probers-send.md).

**Cost.** A prober that has time for less than that gives up the rest as lost time. With room for only a quarter of the plan, pages were as late as before. It is still late, and its ToRs still read `partial` ([THIN1](THIN1.md)).
