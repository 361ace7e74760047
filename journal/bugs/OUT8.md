# OUT8: When every localizer restarts, notices are resolved at Alertmanager

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_warnings.py::test_nor_while_localizers_that_have_restarted_still_have_too_few_probes`
- **Known issue:** When every localizer restarts, notices that still hold are resolved at Alertmanager for a few seconds.

**Cause.** A warning whose notice has gone is kept only while its switch is out of sight: `blind`, `not_probed`, `excluded` or `resuming` (`api/notify/notices.py`).
Localizers that have just started give the reason `too_few_probes`, and have not yet found the notice again.
