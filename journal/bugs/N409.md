# N409: A mended switch's alert is held open by a neighbour's new fault

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_clean_spell_goes_on_once_the_losses_that_ended_it_are_proved_a_neighbours`
- **Found by:** a sweep of new seeds

**How it showed.** As alerts that resolved over 60 s after their faults had ended ([N325](N325.md)). Which seeds showed it was not recorded; the test builds the evidence by hand.

**Cause.** Until a neighbour's new fault is proved, what it loses on their links may be the old fault's return. That began the 30 clean seconds again, and nothing gave them back.

**Fix.** If the switch that was the rival for those losses is proved faulty within 10 s, the clean seconds count again, up to 20. The test fails without the fix.

**Cost.** A fault that comes back for a moment just as a neighbour's begins, and is not proved again, can resolve 10 s later instead of 30.
