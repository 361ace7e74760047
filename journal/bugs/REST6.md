# REST6: Events overtake `ledger.went_back`, which the receiver then ignores

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_receiver_that_was_down_gets_the_news_of_lost_writes_before_any_event`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A receiver answered 502 until just after a restore. It got an event of the new generation, and then the news, whose generation had thus not risen. It kept a lost alert open.

**Cause.** Failing news held the events for only 2 s, and was retried after them. The manual did not say with which generation to compare the news.

**Fix.** While a receiver fails on the news and on events alike, each event goes only just after another try of the news. That ends once it takes an event, and does not apply to news that hangs, since no page may wait for good behind a message that the receiver cannot handle.
So an event can still come first, and the manual now says to compare the news only with earlier news.

**Cost.** Such a receiver gets two requests for each retry.
