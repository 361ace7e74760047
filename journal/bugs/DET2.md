# DET2: A right rate is cut to a quarter

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_rate_that_a_second_count_has_borne_out_is_not_cut_by_a_few_slow_losses`, and the one before it
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `production:61000019` a page for 0.086% was updated to 0.024%, for a fault of 0.1%. `real-gear:61000005` was alike. Within the second before, a proof from over 20 losses had found 0.07%.

**Cause.** The recount of [N260](N260.md) looks again and again at the latest six losses, also once later proofs have shown that the first rate was no freak.
It also set the losses of the best fit, which may be of one way or class, against all the fault's probes. And a proof's rate follows the mix of sizes that was sent.

**Fix.** The recount ends when a later count bears the rate out, and counts all losses at the fault's place. A proof tells a fall only if probes of the same size and kind lose less than they did. Neither seed then had a wrong rate.

**Cost.** After a rate is borne out, a real fall takes a factor of four and two proofs, as it does for any older alert.
