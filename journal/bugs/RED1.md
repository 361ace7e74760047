# RED1: A second restore brings back a pause or rule that was ended long before

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_controls.py::test_a_resume_outlasts_the_restore_of_an_older_backup_and_then_of_a_newer`, `tests/ledger/test_any_order_of_restores.py::test_the_last_confirmed_change_of_each_thing_stands`

**How it showed.** An independent attempt to break the fix of DAT6 found it, on real processes. A backup from before a pause was restored, and then one from during it. Probing was paused again, though every node had seen the `resume`, 50 changes earlier.

**Cause.** Changes had no order that outlasted a restore. The first restore had no pause, so the `resume` was not made again, and the nodes then forgot it.
For the same reason a request that changed nothing was forgotten at the next restore, and a later limit kept alive an exclusion that had been lifted.

**Fix.** Each change has a rank, and of each pause or rule the highest stands: see [the design](../rules-outlast-a-restore.md). The rules for single cases are gone.

**Cost.** Each node reads the whole log of changes when the stores begin a generation, and writes its file also after a request that changed nothing.
