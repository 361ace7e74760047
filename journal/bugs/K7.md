# K7: One switch's refused events delay every other's at a webhook

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_refused_switch.py`
- **Found by:** a reading of the known issues against the promises

**How it showed.** An event that got 500 held all others for 30 s to ten minutes. With 300 of them another switch's page waited two minutes, and from 10,000 on nothing new was sent.

**Cause.** All switches shared one queue, one clock of retries and one list in the ledger.

**Fix.** Each switch has its own: see [webhook-lanes.md](../webhook-lanes.md). A webhook that skips the events of a lost archive file is now told so, by `ledger.events_lost`.

**Cost.** A request that hangs holds the others for about a second, and the first 401, 429 or 503 for 2 s. While a receiver fails, only each switch's events keep their order.
