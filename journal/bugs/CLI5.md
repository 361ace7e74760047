# CLI5: An api node whose clock is ahead makes a past fault read `clear`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_clocks.py::test_nothing_is_clear_that_was_recorded_by_a_clock_which_few_others_share`

**How it showed.** An independent record of clients' requests found it, on real processes. One api node was 60 s ahead, and the other was down while a ToR dropped 5%. Both then called that time `clear`.

**Cause.** Each node files what it sees under its own clock, and their records merge. A healthy minute from before the fault filled the gap. Nothing compared clocks.

**Fix.** Probers and analyzers report their clocks with their counters. An api node whose time half of them do not share records that, for all paths. `between` is not `clear` for such a span, nor at such a node, and says why.
Correcting the time instead would need a majority that is right, which two machines lack. Recording nothing would lose the timeline.

**Cost.** While clocks differ by over 5 to 8 s, the past is `unknown`. Less than that is not noticed.
