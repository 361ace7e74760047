# DAT7: An api node of 0.2.0 drops the part of a webhook's backlog beyond 2,000 events

- **State:** gone with its code
- **Kind:** late or missed
- **Test:** none
- **Found by:** a reading of the fix of [K7](K7.md)

**Cause.** Those events were noted in a field that such a node leaves out when it writes the record, while the position was already past them.

**Fix.** While there are any, the record's old fields say that nothing has been sent from the first waiting event on. The true record is in a new field.

**Cost.** The record is up to twice as long meanwhile. If an old node takes over, the events after that position come again, with their first `webhook-id`.

**Gone.** Api nodes of 0.2.0 no longer run beside today's. A record that was written for them is still read (`tests/upgrade/test_webhook_ids.py`).
