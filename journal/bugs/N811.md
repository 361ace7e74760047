# N811: An api node that cannot reach a webhook holds up event after event by 5 s

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_node_that_cannot_reach_the_receiver_leaves_the_next_events_to_one_that_can`
- **Found by:** a tester of the clients

**Cause.** The nodes race for each attempt. One whose packets to the receiver vanish won as often as the other, and kept the claim until its request timed out.

**Fix.** A node whose last request had no answer waits 0.4 s before it claims, so the other comes first. The test fails without the fix.

**Cost.** It learns of the broken path by one request, so one event still waits for 5 s. After a receiver's outage, one event may wait 0.4 s more.
