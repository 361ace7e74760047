# N553: A node that cannot reach a webhook keeps holding its events for 5 s while one is set aside

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_node_that_cannot_reach_the_receiver_seldom_takes_the_claim_for_a_rejected_event`
- **Found by:** a tester of the clients, trying the fix of [N811](N811.md)

**How it showed.** With one api node's requests unanswered and one acknowledgement rejected, 30 of 45 events came over 2 s late; without the rejection, one.

**Cause.** The rejected event stayed due at the broken node, which took the claim for it unopposed, again and again.

**Fix.** A node whose last request had no answer leaves events that were rejected, or have had their last tries, for a minute.

**What remains.** Once a minute it still holds the others for up to 5 s. It cannot learn otherwise that its path is mended.
