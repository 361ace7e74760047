# N973: A spine's quiet loss waits on a sound border, beside a lossy one

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_bad_neighbours_are_named_and_not_the_sound_switch_between_them[neighbours-1]`
- **Known issue:** Among several quiet faults that take their copies, one on a spine can go unalerted for over 10 s while a border above it loses as little.

**How it showed.** The test passed at `5743450`. Now four of its five faults are paged, no sound switch is, and `spine-1-0` gets no alert in its 10 s.

**Cause.** The spine leads `border-0` by ample odds, but none of its losses counts as sure and located, so there is no evidence to list. Why was not traced. It is not known whether a change of rules or of the draws brought it on.

While the test is expected to fail it cannot show a false alert in this scenario; its two siblings still can.
