# DAT7: An api node of 0.2.0 drops the part of a webhook's backlog beyond 2,000 events

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/notify/test_mixed_releases.py`
- **Found by:** a reading of the fix of [K7](K7.md)

**Cause.** Those events were noted in a field that such a node leaves out when it writes the record, while the position was already past them.

**Fix.** While there are any, the record's old fields say that nothing has been sent from the first waiting event on. The true record is in a new field.

**Cost.** The record is up to twice as long meanwhile. If an old node takes over, the events after that position come again, with their first `webhook-id`.
