# N305: A webhook that knows only alerts is said to be failing, and that pages

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_after_a_loss.py::test_a_receiver_that_knows_only_alerts_is_not_said_to_be_failing_after_an_outage`
- **Found by:** a tester of the clients and connectors

**How it showed.** After a short loss of quorum, a receiver answered 404 to `ledger.recovered`, as it may. `status` then said that it was not getting
alerts, and Prometheus paged `HopsightReceiverFailing`, until the next alert.

**Cause.** The trouble was cleared only when the position in the feed moved.

**Fix.** It is cleared by any progress, such as giving that message up. The test fails without the fix.
