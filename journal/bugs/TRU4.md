# TRU4: Outages that take 1% are paged after 6 to 15 s

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_deep_queue.py::test_every_run_that_one_outage_takes_speaks_against_a_queue`

**How it showed.** In the drill `congestion`, seed 9501, a ToR's outages of 2 ms were paged after 15.2 s. The simulator showed that this was no bad luck.

**Cause.** Frequent outages must be told from a queue that drops nine packets in ten. A pair that is lost whole gives odds of 0.2, and 8 are needed. But all the pairs of one outage counted as one.

**Fix.** A queue has a new chance to spare each run, so each counts, for the queue and against it. Where a quarter of the copies are missing, nothing changes.

| that event, on seeds 9501 to 9510 | least | median | most |
| --- | --- | --- | --- |
| before | 5.8 s | 8.0 s | over 12 s |
| after | 1.0 s | 1.7 s | 2.7 s |

**Not tried.** Long runs, as a large fleet sends, would do too. They would change the probes of every such trial.
