# N810: A webhook that comes back from 500s between two requests can get events after its switch's next

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_no_event_comes_late_as_the_receiver_comes_back`
- **Found by:** the fix of [N519](N519.md), before which that event was lost

**Cause.** An event that crashed its receiver was to hold back no other. So its switch's next event was tried at some moment, just after one more
try of the first. A receiver that was only down, and came back between those two requests, had given exactly the same answers until then.

**Fix.** No sender can keep both promises for both receivers, so order now wins: see [webhook-queues.md](../webhook-queues.md). An event that crashes the receiver holds back its own switch's, and the runbook says so.
