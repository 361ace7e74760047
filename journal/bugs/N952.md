# N952: A warning comes 13 s after its fault ended, at an eighth of its rate

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_a_loss_that_ended_unproved_is_not_told_later_at_its_mean_with_a_few_strays`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7800002` a spine lost 0.1% for 12 s, and a rival kept that from being proved. Its trial's count went on. Once the rival had gone, 14 losses from before the end and 8 strays from after it proved 0.012%.

**Cause.** The check asks for one recent loss, and takes the count's mean for the rate.

**Fix.** A trial remembers the most that its lead has surely lost. When the mean falls under half of that, and under 0.06%, the count begins again.
