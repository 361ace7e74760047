# NOT6: What stalled hosts drop is told as `unobserved_loss`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_what_stalled_hosts_drop_is_not_unobserved_loss_where_no_loopback_gets`

**How it showed.** With `--reseed 1`, at a ToR that ends no IP-in-IP and whose mirror had stopped.

**Cause.** Slow hosts voided that finding only for a suspect, and not once its trial had taken the loss for the ToR's.

**Fix.** They void it in both cases, unless loopbacks pass the ToR.
