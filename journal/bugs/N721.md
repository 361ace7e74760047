# N721: A lost alert that fires again within one `group_interval` makes no new page

- **State:** no bug
- **Kind:** other
- **Test:** `tests/console/notify/test_audit_of_pages.py`
- **Found by:** a tester of the clients

**How it showed.** `python -m audit rollbacks --seed 74005`, once in two runs. The stores lost a paged alert. Alertmanager had it resolved, and half a second later firing
again, so the pager heard of neither and its incident stayed open. The audit wanted a second page.

**Decision.** The audit's rule was wrong. P35 promises Alertmanager the present state, and P37 a new alert; both held. P21 says that one fault is one alert, not
resolved while it lasts. To force a second page, the courier would have to hold back a true alert until the pager had been given a false all-clear.

**The rule now.** A new page is still due for every critical alert, but for one case: the switch's last alert was lost while open, the pager was
paged for it, and at the deadline its last word is still `firing`. If it was told `resolved`, or never paged, the check fails as before.
