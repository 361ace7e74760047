# PAGE11: An ended alert pages again, "because Alertmanager has restarted"

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_last_known.py::test_a_node_that_missed_an_alerts_end_pages_it_neither_in_the_outage_nor_afterwards`
- **Found by:** an independent test of failing nodes

**How it showed.** An api node missed an alert's end, and no node saw for a minute. The pager got the alert again 80 s after its all-clear.

**Cause.** A restart was told by the heartbeat's start, which also changes whenever the heartbeat lapses. So a page that another node had resolved was taken for a forgotten one.

**Fix.** Each page that vanishes from the peer is judged at that reading, with or without the ledger. If the heartbeat has changed too, the peer is asked for its start time.

**Cost.** One more request, only when both have happened.
