# B-F1: An api node replays every past alert as it starts

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_old_alerts.py::test_a_later_start_reads_only_the_open_alerts_and_the_newest_events`
- **Found by:** a tester, on real processes

**How it showed.** After a change of topology, a page took 16 to 34 s with 36,000 old events, and 50 s or more with 108,000.

**Cause.** The alerts' state was folded from the feed's start, by the tracker, by each courier and by each waiting request.

**Fix.** One load, from a stored summary: see [alert-summaries.md](../alert-summaries.md).
