# O6: HopsightLostWrites pages 31 s late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_after_a_loss.py::test_lost_writes_page_at_once`

**Cause.** The shipped Alertmanager file had no route for the critical alert, so it waited for the default `group_wait`.

**Fix.** It has a route. The alert that stayed open at Alertmanager after a restore is [C2](C2.md), and the `seq` is [C9](C9.md).
