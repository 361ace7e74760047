# N253: The fit's odds are 0.01 too high for a loss that is hardly above background

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/test_fit.py::test_the_fit_finds_the_likeliest_rate_for_one_doubtful_loss_that_is_little_above_background`
- **Found by:** a property test, in one run of about five

**How it showed.** `test_the_fit_finds_the_likeliest_rate_and_its_odds` drew one doubtful loss in 6,570 probes, and found odds of 0.609 for 0.599.

**Cause.** `fit._fit` takes four steps, and sets the gain of the last but one against the losses of the last. Near background it has not converged by then.

**Attempt that was undone.** To take both at the same rate. The property test passed, but in `tests/lab/sim/test_hidden_faults.py` a link that loses 15% was then never alerted:
with ERSPAN I a full queue at its port stayed within odds of 8. Without the change that run passes, and so do five other seeds of five, so the weakness is rare, but it is still there.

**Fix.** A fit of a few losses near background takes more steps, until it has settled. Louder fits are as they were. The test failed before, and 20,000 draws of such cases now pass.
