# PAGE1: An alert never reaches the pager if Alertmanager missed the end of the one before

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_distinct_pages.py::test_an_alert_pages_though_the_peer_missed_the_end_of_the_one_before`
- **Found by:** an independent test of the receivers

**How it showed.** A ToR's alert for one port ended, and the ToR died, while Alertmanager was paused or both api nodes were down. The dead ToR was never paged.
In the seeded test `tests/notify/test_pages_under_failures.py`, 0.2.0 also never pages an alert that comes and goes while the peer is away.

**Cause.** Both alerts had the same labels, and Alertmanager notifies only of new labels. And a peer was told only the present.

**Fix.** Each page has `alert_seq`, and the shipped route groups by it. A critical alert is owed until a peer has held it, and is posted late if need be. See [distinct-pages.md](../distinct-pages.md).

**Cost.** A page can come twice: while api nodes of both releases run, and if a peer dies within 20 s of getting it. The end of an alert that lasted under 20 s can come a second late.
