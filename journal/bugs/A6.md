# A6: Probes get no outcome after the analyzers were long cut off from the ledger

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/analyzer/test_sealer_backlog.py::test_every_batch_is_sealed_in_the_end_however_many_had_to_wait`, `tests/analyzer/test_sealer_backlog.py::test_a_sealer_keeps_only_so_many_seals_in_reserve`, `tests/analyzer/test_sealer_backlog.py::test_a_new_batch_does_not_wait_behind_those_that_others_have_sealed_meanwhile`

**How it showed.** Past 20,000 waiting seals, which is 17 minutes at 20 batches a second, the oldest were dropped. If all
analyzers were cut off, those probes had no outcome until one restarted. Seals held in reserve grew without bound. After a cut of
5 minutes, a new seal waited over 7 s behind stale ones.

**Cause.** In `sealer.py` a dropped seal still counted as being in hand, the reserve had no limit, and the queue was oldest first.

**Fix.** Every batch is sealed in the end, the newest first. (Commit 12b34c5.)

**Cost.** The first form of the fix could livelock: see [R1](R1.md).
