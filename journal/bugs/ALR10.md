# ALR10: An alert for two links pages for the second after both have stopped losing

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/days/test_days.py::test_no_alert_is_false_in_a_days_first_seconds[ended links]`, which now passes without the fix too

**How it showed.** In `production:61000035` an alert with two parts was updated to name the second, 31 s after its fault had ended.

**Cause.** A mended part is dropped while another goes on. One stray loss made the other count as going on, though its clean spell was unbroken.

**Fix.** It goes on only if its clean spell is under 10 s. Otherwise the parts are resolved together.

**Left.** In that run the two parts are themselves wrong: the fault was of their line chip.
