# PAGE32: After a break in the lending, an open unconfirmed alert is not paged until the outage ends

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_edges_of_an_outage.py::test_after_a_break_in_the_lending_an_open_alert_is_paged`, `tests/notify/test_edges_of_an_outage.py::test_with_nothing_lent_an_open_alert_is_paged_when_the_peer_is_back`
- **Found by:** an independent test of paging with and without a quorum

**How it showed.** Two stores and Alertmanager were down when a ToR began to lose 20%. An api node was then paused for 5 s. Once Alertmanager was back, a later fault paged in 3 s, and the ToR only when the stores returned.

**Cause.** A node paged an unconfirmed event of over 10 s ago only if it had lent batches ever since. In a break, another node might have had the ledger and ended the alert.

**Fix.** Each api node tells a prober how far it has read the feed, and the prober passes the furthest on with its batch. A node that has read as far knows that nobody has ended an alert that is open in its memory. Allowing a longer break would only have moved the limit.

**Cost.** Two optional fields in the stand-in's messages. While a prober or an api node of an earlier release takes part, the old rule holds. An alert that has ended by then is sent late, when the ledger is back.

**With an api node down** nothing is lent, so at first an old unconfirmed alert still waited for that node or for the stores. Now it is paged by the rule that confirmed alerts already had: unless Alertmanager's heartbeat shows that some node has had the ledger since.
A node whose notifier has stood still for 10 s since the alert may have missed that heartbeat, and keeps the older rule.
The price is a needless page if a node was cut off from both the stores and Alertmanager while the others ended the alert, and meets Alertmanager again over a minute into another outage. A node that cannot know whether a page is wanted sends it.

**A regression.** In a whole test run on `391dc5e9`, an api node that had been paused paged an ended alert again (`test_an_api_node_that_missed_the_end_of_one_outage_pages_nothing_of_it_in_the_next`). That test passed in the run before, and in two reruns. A loan that waits through the pause carries an old reading, and the node believed it: `test_one_loan_that_waited_through_a_pause_pages_no_old_alert` shows that. Loans must now have come for 2 s, which delays such a page by as much. That this caused the failure on real processes is likely, but not shown.
