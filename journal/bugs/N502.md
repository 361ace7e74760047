# N502: `HopsightReceiverFailing` stays silent for a receiver that answers 500, or while one api node is cut off

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_lost_pages.py::test_a_receiver_that_answers_500_to_everything_counts_as_failing_and_then_gets_every_event`, `tests/notify/test_lost_pages.py::test_a_node_without_the_ledger_does_not_vouch_for_a_receiver`
- **Found by:** a tester of the clients and connectors

**How it showed.** With a real Prometheus, a webhook took nothing for 140 s and the rule never fired.

**Cause.** Setting an event aside counted as getting through. And a node without the ledger tries nothing, so it reported the receiver as up, which
outvoted the node that did try.

**Fix.** A receiver counts as failing while its newest event gets 500. A node without the ledger leaves `hopsight_receiver_up` out, unless it knows
that it is 0. Both tests fail without the fix.

**Cost.** A receiver that crashes on just one event counts as failing until it takes another.
