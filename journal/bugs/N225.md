# N225: A trial looks elsewhere, or ends, while the baseline shows its switch's fault

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_search.py::test_a_trial_that_has_found_nothing_is_aimed_at_what_the_baseline_loses`, `tests/localizer/test_search.py::test_a_trial_for_quiet_loss_that_has_found_nothing_does_not_delay_one_for_the_promised_loss`, `tests/localizer/test_search.py::test_a_suspect_is_not_cleared_between_two_of_its_outages`, `tests/localizer/test_search.py::test_probes_that_are_short_go_to_the_suspects_that_the_baseline_still_points_to`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700001`, `:3700002`, `:3700011` and `:3700012`, a switch was already on trial when its fault began, or was cleared
while the fault went on.

**Causes.** A trial kept the aim that it began with, and once it had ended the screen took the loss that it had missed for noise. A trial for quiet
loss needed far higher odds to be hurried, even if it had counted nothing. A suspect with 20 outages a second was cleared by a tenth of a second of
probes. And behind policers the bystanders of another fault got as many probes as a switch that was still losing them.

**Fix.** A suspect that has found nothing is aimed at its worst test in the screen, and has a sixteenth of the usual claim to probes once no test
points to it. A quiet trial is spared only if it has found something. One that has had outages is not cleared for 1.5 s. We saw each test fail without
its fix.

**Attempt that failed.** Letting such a trial last 15 s, not 5, kept too many suspects at once: `production:3700006` went from 8 faults without an
alert to 21.
