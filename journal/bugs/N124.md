# N124: Sound switches read partial beside a dead spine, or among many faults

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_the_fleet_stays_watched_beside_a_dead_spine`, `tests/lab/sim/days/test_days.py::test_a_random_scenario_keeps_the_promises[every-kind]`
- **Known issue:** Beside a dead spine most ToRs may read `partial`, and quiet loss on one of them may go unalerted; among many faults, a tenth of the other switches may read `partial`.

**How it showed.** With 144 ToRs and a dead spine, no ToR read healthy, and one that lost 0.1% had no alert in the 7 s that this lasted.
In `every-kind`, 11% of the undisturbed switches are not healthy, where 5% are allowed.

**Cause.** Beside the dead spine many ToRs become false suspects, and there are too few marked probes for 144 watches. By reading, a loss whose
copies above that spine are late is not explained by it, and repeats are capped. In `every-kind` the cause was not traced.

**An attempt that failed.** We allowed for the dead spine in `bounds/healthy.py` for probes whose border's copy was late. With 18 ToRs and copies up to 0.8 s late,
that took two thirds off the odds against their way down, but only one ToR read healthy. What is left are replies whose copies at the ToR and the leaf are both late.
The dead spine loses several times the promised share in that way, so no allowance can clear a ToR without also clearing a faulty one.

**Left to try.** While a switch is dead, the analyzers could hold such a loss back for a later look, when its copies have come.
