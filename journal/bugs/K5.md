# K5: One machine's clock ends a maintenance early, or holds pages back after it

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_countdown.py`
- **Found by:** a review of the uses of wall clocks

**How it showed.** On a real store, a localizer whose clock was 50 s behind refused an alert after the maintenance had expired for the others.

**Cause.** Each reader compared its own clock with the writer's.

**Fix.** A maintenance is in force for as long as the ledger holds it. The api nodes count its time and delete it: see [counted-maintenance.md](../counted-maintenance.md).

**Cost.** It ends up to 2 s late; see also [BRP5](BRP5.md) and [BRP7](BRP7.md). Each api node writes a small record each second while any lasts. One that a node of 0.2.0 began still goes by each reader's clock.
