# PAGE24: A webhook that hangs is never reported as failing

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_node_that_another_keeps_from_its_turn_does_not_call_the_receiver_up`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A receiver took connections and never answered, for 3 minutes. `HopsightReceiverFailing` did not fire.

**Cause.** One node kept the claim while its requests hung. The other never had a turn, and said that the receiver was up.

**Fix.** A node that has been kept from its turn for 15 s gives no `hopsight_receiver_up`, so the rule goes by the node that is trying.
