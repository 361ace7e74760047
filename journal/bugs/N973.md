# N973: A spine's quiet loss waits on a sound border, beside a lossy one

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_bad_neighbours_are_named_and_not_the_sound_switch_between_them[neighbours-1]`

**How it showed.** The test passed at `5743450`. Now four of its five faults are paged, no sound switch is, and `spine-1-0` gets no alert in its 10 s.

**Cause.** Once `border-1` was proved, the spine's losses counted only on its link with `border-0`. To name a link, its far end must lose far less on its other links. But three of those led to the other lossy spines,
and only the losses of faults above 1% were left out of that count.

**Fix.** The far end may also be cleared by just those links that lead to switches with no proved fault. The spine is now paged after 6 s.
