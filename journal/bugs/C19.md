# C19: Readers that keep reading cut each other off

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_steady_readers.py::test_a_dozen_readers_of_full_pages_do_not_cut_each_other_off`

**How it showed.** Twelve readers, at 40 Mbit/s each, needed up to 9 tries for one page, in 3 of 3 runs.

**Cause.** To make room for an answer, `UnsentLimit._make_room` cut off a reader whether or not it had stalled.

**Fix.** A bulk answer waits for room instead. (Commit 596124e.)

**Cost.** It is a large change for a small cure, and at first it let slow readers shut out all others: see [R3](R3.md).
`benchmarks/many_readers.py` was not run again with it.
