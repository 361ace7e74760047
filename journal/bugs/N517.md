# N517: While just two analyzers are cut off from each other, sound switches read `partial`

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_stutters.py::test_sound_switches_read_healthy_while_just_two_analyzers_are_cut_off_from_each_other`
- **Found by:** trying the fix of N515 on other cuts
- **Known issue:** While two analyzers cannot reach each other, but each reaches a third, about a quarter of the switches can read `partial`; stop one of the two.

**How it showed.** On real processes 25 to 30% of the switches read `partial`, as `mirror_lossy`. Faults were still alerted in time.

**Cause.** Each of the two takes the other for dead and passes that one's copies to the wrong owner, while the probers, which reach both, go on giving
both their batches. Each reaches most of the analyzers, so neither stands aside.

**Not fixed.** The later of the two by name could stand aside. Worked through, that rule makes the two sound analyzers stand aside, again and again,
when the first one's port is blocked for both, so it was not built. It needs each analyzer to say whom it reaches.
