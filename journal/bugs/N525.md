# N525: A webhook that answers 500 for 45 s around a loss of writes keeps the lost alert open for ever

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_awkward_receivers.py::test_news_of_lost_writes_outlasts_a_spell_of_500s`
- **Found by:** a tester of the clients and connectors

**How it showed.** Three of three such receivers never got `alert.resolved` or `ledger.went_back`, and counted as sound afterwards.

**Cause.** After 30 s of 500s such a message counted as sent.

**Fix.** Later events may then pass it, but it is tried again every 10 s. It is given up only if it still gets 500 after one of them was accepted, or
after a day. The test fails without the fix.

**Cost.** A receiver that crashes on that message alone counts as failing until the next alert.

**Attacked.** The first case is mended on real processes. A receiver that was only half back could still lose the message, so it now has six more
tries.
