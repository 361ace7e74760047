# N996: A sound leaf gets an ambiguous_loss notice for 0.009%

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_loss_with_which_a_switch_may_read_healthy_is_not_called_ambiguous`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:8200003`, beside a spine that lost 35% and above hosts that were policed or stalled, `leaf-0-2` had the notice for six seconds.

**Cause.** Its trial gave it 28 of 305,000 probes, most likely others' losses that lacked their last copies. The check before an alert found that too few, but the notice asked only for 20 losses at any rate above background.

**Fix.** The notice needs more than a fifth of the promised loss, which is the most with which a switch may read healthy.
