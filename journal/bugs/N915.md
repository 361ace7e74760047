# N915: After a loss of writes, Alertmanager keeps a lost alert for 30 s though its fault has ended

- **State:** open
- **Kind:** other
- **Test:** `tests/console/notify/test_kept_pages.py::test_one_whose_switch_is_in_view_and_has_no_fault_is_resolved_at_once`
- **Found by:** the outside check of the promises
- **Known issue:** After a restore or a loss of writes, Alertmanager keeps an alert that the ledger has lost for about 30 s, even if its fault has ended; and for as long as its switch is `unobserved`, or its hosts do not answer.

**How it showed.** `python -m audit rollbacks --seed 77001` fails P35: two alerts that the feed no longer had stayed at Alertmanager for 33 s.

**Cause.** It is the cost of [N856](N856.md) and [N910](N910.md). Just after the loss nothing says whether the fault goes on, and an all-clear for one that does is the worse error. So those fixes stay,
and the audit's rule is unchanged and fails.
