# NEAR1: Several quiet faults on neighbouring switches may never be paged

- **State:** open
- **Kind:** late or missed
- **Test:** none yet

**How it showed.** The scenario of `test_bad_neighbours_are_named_and_not_the_sound_switch_between_them[neighbours-1]`, on seed 63500021, pages two of its five faults of 0.1%. So it did at `a1d2b46b`. On its own seed, ALR8's first mend lost all four spines, which waited on `margin` and `is_placed`.

**Cause.** Not traced.

**Fix.** None tried.
