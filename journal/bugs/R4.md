# R4: One event can block a webhook for good

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/notify/test_awkward_receivers.py`. No event is set aside for a failure any longer: see [webhook-queues.md](../webhook-queues.md)

**How it showed.** The fix for [C8](C8.md) brought this. A receiver that answered 500 and 502 in turn, as one that crashes and
restarts would, still held back all later events after 100 tries.

**Cause.** Any other answer reset the count of 500s.

**Fix.** The 30 s of 500s need not be in a row. (Commit 8c3c8b5.)
