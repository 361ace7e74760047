# REG5: A border that goes off as its twin dies, across a restart, is paged alone

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_where_one_goes_off_and_the_other_dies_within_the_gap_they_share_one_true_page[border-1-border-0]`

**How it showed.** This test passed at `fd35bc44`, and fails from `093fb3be`: the border that is only off gets a critical page at 16.1 s.

**Cause.** Not traced. It also fails with PILE8's wait undone.

**Fix.** None yet. Mend the cause, or undo it.
