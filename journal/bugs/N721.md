# N721: A lost alert that fires again within one `group_interval` makes no new page

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_fired_again.py::test_a_lost_alert_pages_again_though_the_pager_never_heard_of_the_first_ones_end`
- **Found by:** a tester of the clients

**How it showed.** With `python -m audit rollbacks`, seeds 74005 and 75002. The stores lost a paged alert. Alertmanager had it resolved, and half a second later
firing again, so the pager heard of neither.

**Cause.** The two alerts had the same labels, so to Alertmanager they were one.

**Fix.** An alert that fires after a loss of writes has the label `after_lost_writes`, with the ID of that generation. Alertmanager pages for it as for any new
alert, and nothing is held back. Alerts that outlive the loss keep their labels. The test fails without the fix.

**Cost.** One more label, on every alert after the first loss. A loss that no node knows of adds none.

**An attempt that was undone.** The audit was made to accept the page that is still open. That is an excuse, and no rule as strict, so the rule is as
it was.
