# U10: After a restore, probe IDs can repeat, and with an etcd of your own readers may not be told

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/api/test_unnoted_restore.py`, `tests/ledger/test_probe_ids.py::test_without_the_archive_the_operator_must_say_how_far_the_ids_had_got`, `tests/ledger/test_probe_ids.py::test_probers_that_restart_after_a_restore_go_past_the_epochs_of_a_clock_that_was_ahead`
- **Found by:** a review of the defaults

**Cause.** A clock that is ahead takes every prober's epochs past the calendar. A restore that could not read the archive knew nothing of that, nor did a prober that had restarted.
One that had not restarted went only one past its own epoch if that was under two minutes ahead, where another prober's lost one lay.

**Fix.** Each prober keeps its last epoch on its disk. If the ledger has lost that and is not well past it, the prober skips over a thousand.

If the probers' disks are lost too, only the archive or the operator can tell. So without a readable file of the archive, both commands demand `--after-probe`.

An etcd of your own begins no generation when it is restored. At first each api node kept the ends of both feeds on its disk, and noted a loss if either was shorter. That missed feeds that had grown back, and lost folders. And where it did notice, it told readers to go on from the feed's present end, so they skipped what had been written since the restore.

| case | what now tells |
| --- | --- |
| an api node has its folder | it counts marks in a key that only it writes, so nothing can grow back (`ledger/reached.py`). The new generation begins at the ends in the restored mark |
| none has | each cursor ends with a checksum of its last record (`ledger/witnesses.py`). A reader whose checksum differs gets 410, and goes back to the start of that generation. The node begins a generation, so webhooks get `ledger.recovered`, and pages that the ledger lacks are kept as lost ones |

A cursor that does not fit notes no loss: any viewer could then page, and fence the probers. A generation at each start of any node was not built, since every restart would reach every webhook.

**Cost.** With an etcd of your own, one small write a second for each api node, and a read for a cursor that the node has not seen.
