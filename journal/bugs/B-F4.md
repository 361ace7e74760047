# B-F4: A webhook that hangs up on one message gets no later alert

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_however_a_receiver_fails_on_news_of_the_ledger_it_gets_every_alert`
- **Found by:** a tester, on real processes

**How it showed.** A receiver that knew only `alert.*` raised an exception on `ledger.recovered`, which closed the connection. It missed 237 of 246 events.

**Cause.** A short list of statuses could be about the message. Every other failure was taken to be about the receiver, so all events waited.

**Fix.** The list is turned round: see [webhook-crashes.md](../webhook-crashes.md). The same receiver now has the next alert after 2.0 s.

An alert that always gets 401, 429 or 503 is [N953](N953.md).
