# ALR8: A sound spine gets a warning where every switch loses the most that counts as background

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_production_seeds.py::test_nothing_false_is_said`

**How it showed.** In `production:61000013` a sound spine got a warning of 0.025%, beside a leaf with a proved black hole.

**Cause.** Not found. The proof had 12 losses in 47,311 probes, at a margin of 8.6 where 8 is needed. Only 4 of its 17 rows were sure to be the spine's, and several were last copied by that leaf.

**Left to try.** `odds_of_own` sets all the losses against background, and might count only the sure ones. That would delay every quiet fault's alert, so it needs a sweep.
