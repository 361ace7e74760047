# GAP1: After a restore, a page that was sent without the ledger can come a second time

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/test_without_the_ledger.py::test_outages_beside_restarts_pauses_and_restores`

**How it showed.** With every store away a ToR was paged, and the ledger was then restored from a backup. That page was resolved and sent again with `after_lost_writes`, though its fault went on. The feed had one alert, and each probe one outcome.
It came in one run of seed 83600002 on a busy machine, and not in the run before.

**Cause.** Not traced. The localizer wrote the alert again just as the stores returned, perhaps before the api nodes had joined theirs.
