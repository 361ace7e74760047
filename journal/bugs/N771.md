# N771: A warning is said again for a new kind while its proof leans towards a page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_warning_that_leans_towards_critical_is_not_said_again_though_its_rate_reads_under_half_of_that`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7100022` a leaf's black hole of 0.1% was updated as a warning when it was due a page.

**Cause.** [N241](N241.md) holds such an update back only above half of `alerting.critical`. Twelve losses had read 0.047%.

**Fix.** It is also held back, and the fault is probed hard, while the last proof makes a page likelier than not. The test fails without the fix.

**Cost.** A warning of about 0.04% may say `loss` for longer. The page in that seed is still late, for want of probes ([L15](L15.md)).
