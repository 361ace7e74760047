# N250: An alert for total loss goes to and fro between `loss` and `blackhole`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_total_loss_does_not_go_to_and_fro_between_two_true_kinds`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4300005` a leaf eats all of one class on its way down. Its alert was updated 13 times in 2 s.

**Cause.** A switch that has passed nothing since its last loss is said to have `loss`, since it will soon be called down. At each proof the latest news was a loss;
a moment later it was a probe of another class that had passed.

**Fix.** From 90% up, where both are true, `blackhole` is not changed to `loss`. The test failed without the fix. **Cost.** None.
