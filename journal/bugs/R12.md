# R12: Sound leaves are paged beside a dead border

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_dead_border.py::test_behind_one_dead_border_of_two_the_rest_stays_watched_and_no_host_is_blamed`

**Cause.** A lone reply died at the border while its spine's copies were late, and known faults explained only the hop next to the last copy.

**Fix.** A known fault also explains the replies that it took further on.

Seed 4 of that test's scenario then still had a false `ambiguous_loss`. Run again, it has no notice at all; which later change mended that was not traced.
In that run 9% of the undisturbed switches are not called healthy.
