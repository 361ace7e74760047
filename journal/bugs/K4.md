# K4: An exception that one suspect always raises holds every page of its cell

- **State:** fixed
- **Kind:** lost page
- **Test:** `tests/lab/sim/test_failing_trials.py`
- **Found by:** a review, with an injected exception in the simulator

**How it showed.** Neither that fault nor another was paged in 26 s, and there was no `blind` notice.

**Cause.** Any exception dropped all of the cell's evidence, at all of its holders. Between two, it lived just long enough to publish a view.

**Fix.** An exception in weighing, following or telling one trial ends only that trial, which rests for 2 s while its switch stays in doubt (`search/in_turn.py`). Any other still starts the cell afresh. After three errors of either kind in 20 s the cell reads blind, which pages.

**Cost.** None measured.
