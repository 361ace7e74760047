# N721: A lost alert that fires again within one `group_interval` makes no new page

- **State:** open
- **Kind:** other
- **Test:** none: `python -m audit rollbacks` shows it now and then
- **Found by:** a tester of the clients
- **Known issue:** If the stores lose an alert and it fires again within a second or so, the pager keeps its first incident open and gets no second page.

**How it showed.** With seeds 74005 and 75002. The stores lost a paged alert. Alertmanager had it resolved, and half a second later firing again, so
the pager heard of neither and its incident stayed open. The audit wants a second page.

**Not fixed.** To force one, the courier would have to hold back a true alert until the pager had been given a false all-clear. So the audit's rule
may be what is wrong.

**An attempt that was undone.** The audit was made to accept the page that is still open. That is an excuse, and no rule as strict, so the rule is as
it was.
