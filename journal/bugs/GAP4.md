# GAP4: After a long outage, new faults are not paged while its batches are handed over

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_after_an_outage.py::test_no_page_waits_while_a_long_outages_batches_are_handed_over`
- **Found by:** the outside check of the promises

**How it showed.** In `storeless --seed 85702` the all-clears reached the pager 5 s after the feed. The code showed that a new page would have waited too.

**Cause.** Alertmanager was told nothing of a switch that had an event in the api node's log, and that log is cleared only when all of the outage's batches are in the ledger. They go at 500 a second at most, and the localizers write their new events to the same log meanwhile.
That took about 6 s after two minutes with two probers, so by proportion it would take three minutes after a quarter of an hour with eight.

**Fix.** A switch waits only until its own events are handed over, and for 3 s after the last batch was lent, in which another api node may still page it as unconfirmed.
