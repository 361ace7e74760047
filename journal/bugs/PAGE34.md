# PAGE34: After an outage an ended alert pages again, from an api node that regains the ledger later

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_edges_of_an_outage.py::test_an_unconfirmed_page_that_another_node_has_resolved_is_not_posted_again`
- **Found by:** an independent test of paging with and without a quorum

**How it showed.** A fault began and ended in an outage, and the stores returned just after its alert had resolved. One api node could not reach them yet. The pager got a page, an all-clear, a page and an all-clear.

**Cause.** A node trusted its memory of a switch for 10 s after any event, since no all-clear comes so soon. That is false of a `resolved` event. And only for confirmed alerts did it heed that another node had resolved the page.

**Fix.** A `resolved` event no longer counts as fresh (`test_an_alerts_end_is_no_sign_that_nobody_has_given_its_all_clear`). No page that another node has resolved is posted from memory, confirmed or not.

**Cost.** If the lending has had a break, an alert that ends before Alertmanager has had it is sent late only when the ledger is back.
