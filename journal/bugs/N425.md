# N425: An alert's rate can still fall as its fault ends

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_the_last_losses_of_a_fault_that_has_ended_are_not_told_as_a_fall[1.25-states1]`
- **Found by:** work on the fix for [N351](N351.md)

**How it showed.** Proofs that read a tenth of the alert's rate for 1.25 s, and then stopped, updated the alert to that rate. The test builds those proofs by hand; no run that showed it was kept.

**Cause.** N351's fix waited half a second, for late news. But a loud fault also reads far too low while one of its links is in doubt, and that may be just as it ends.

**Fix.** Losses at the lower rate must go on for 1.5 s. The test failed without the fix.

**Cost.** A true fall is told a second later.
