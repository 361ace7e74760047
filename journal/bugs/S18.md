# S18: A restore is ignored if its machine's clock is behind

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_restore_is_used_although_its_machines_clock_is_behind`

**How it showed.** `restore-ledger` reported success, and the stores never used the backup.

**Cause.** A restored copy's generation was the wall clock, and the later generation stands.

**Fix.** It is also past every generation on this store's disk, in the guards' reports, and in the backup, where the stores now note it at
each recovery.

**Cost.** The value of `hopsight/recovered` has the generation at its end. A generation that only stopped guards know, from a restore after
this backup was made, can still be later; the command then works once those guards run. A guard must not raise a restored copy's generation
itself, or an old disk with such a copy would undo the ledger.

**Attacked.** Only read; nothing was found.
