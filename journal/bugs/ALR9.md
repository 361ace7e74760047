# ALR9: Behind policed mirrors, quiet loss on one link or chip can read healthy once it is overdue

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_production_seeds.py::test_nothing_false_is_said`

**How it showed.** In `production:61000028` a spine's link lost 0.12%, and in `production:61000033` a spine's chip lost 0.3% beside a dead border. Every mirror was policed.
Neither was paged, and each read healthy for one or two readings, 11 s after it began.

**Cause.** Not traced. The check before `healthy` bounds a whole switch's loss, of which these are a small share.
