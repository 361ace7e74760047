# PAGE23: One rejection of `ledger.went_back` loses it for good

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_news_of_lost_writes_that_is_rejected_comes_again_and_holds_up_no_alert`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A receiver answered 409 once after a restore. It was never told again, and kept a lost alert open.

**Cause.** News of the ledger was marked as told whatever the answer.

**Fix.** Rejected news is retried like failed news, and holds up no event. The end of a lost alert is given up after a minute, since the news that follows closes it too.

**Cost.** A receiver that always rejects such news is asked every 10 s.
