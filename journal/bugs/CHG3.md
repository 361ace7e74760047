# CHG3: The first api node on an earlier release's ledger reads every alert event

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_old_alerts.py::test_the_first_start_on_a_ledger_without_summaries_does_not_read_every_event`

**Cause.** An open alert's events could be found only from the summaries, which that release did not write: see [alert-summaries.md](../alert-summaries.md).

**Fix.** Every release kept each switch's last event, which says which alerts are open. The feed is read from its end back to the oldest of their firings, and only events
that name one of those switches are decoded. The summaries are written in the background. If the last events' `seq` do not add up to the feed's length, the feed is read whole, as before.

With 100,000 events, all resolved, the first start takes 2 s (`benchmarks/old_alerts.py`, one core, one run). It took 13.8 s with 108,000.

**What is left.** An alert that has been open since the feed began makes the node fetch, though not decode, all of it. A switch's page of past alerts waits for the indexes.
