# TRU10: A localizer that takes over gives a `last_hop_loss` notice for a fault long past

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_standby_that_takes_over_has_forgotten_old_losses_at_hosts`

**How it showed.** In `failures:9400006` at `5db2fba5`, for 9 s, from 33 s after a ToR's fault had ended.

**Cause.** The sums of losses at hosts faded only as views were made, and a standby makes none.

**Fix.** They fade at a standby too. A first guess, that a paused analyzer's missing copies were the cause, gave no false notice in 15 runs.
