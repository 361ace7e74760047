# GAP1: After a restore, a page that was sent without the ledger can come a second time

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_without_the_ledger.py::test_a_page_is_not_repeated_if_a_restored_ledger_is_read_before_the_api_nodes_reach_it`, `tests/api/test_standing_in.py::test_a_localizer_that_starts_before_they_are_handed_over_does_that_itself`

**How it showed.** With every store away a ToR was paged, and the ledger was then restored from a backup. That page was resolved and sent again with `after_lost_writes`, though its fault went on. The feed had one alert, and each probe one outcome.
It came in one run of `test_outages_beside_restarts_pauses_and_restores` with the seed 83600002 on a busy machine, and not in the run before.

**Cause.** Once one api node refused or did not answer, as after its restart, a localizer went back to the ledger. If it got there before the api nodes, it found no alert and fired anew, now after the restore. With both api nodes paused as the stores return, that happened at the first try.
Without a restore the same race cost the feed an alert that had come and gone in the outage, if its switch fired again first.

**Fix.** A localizer keeps the unconfirmed events that it has been told of, and appends them itself before it reads the ledger. One that starts first asks each api node for them.

| option | why not |
| --- | --- |
| the localizer waits until every api node has handed over | one dead api node would stop all alerts |
| the notifier keeps the old labels for the new firing | the feed would still lack the event that was paged |

**What is left.** The page comes again if the ledger is restored, every localizer of the cell has restarted, and no api node that has the event answers.
