# U10: After a restore, probe IDs can repeat, and with an etcd of your own readers may not be told

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_probe_ids.py::test_probers_that_restart_after_a_restore_go_past_the_epochs_of_a_clock_that_was_ahead`, `tests/ledger/test_probe_ids.py::test_readers_are_told_of_such_a_restore_though_nobody_says_so`
- **Found by:** a review of the defaults

**Cause.** A clock that is ahead takes every prober's epochs past the calendar. A restore that could not read the archive knew nothing of that, nor did a prober that had restarted.
One that had not restarted went only one past its own epoch if that was under two minutes ahead, where another prober's lost one lay.

**Fix.** Each prober keeps its last epoch on its disk. If the ledger has lost that and is not well past it, the prober skips over a thousand.

An etcd of your own begins no generation when it is restored. So each api node keeps the ends of both feeds on its disk, once a second (`ledger/reached.py`). If it finds either shorter, it notes a loss before it gives or takes a cursor (`tests/api/test_unnoted_restore.py`).

**Left.** If the probers' disks are lost too, only `--after-probe` tells. `note-restore` is still needed if the api nodes' folders are lost, or both feeds have grown back before one of them starts. Without it, a reader's cursor then skips the events that take the lost ones' positions.
