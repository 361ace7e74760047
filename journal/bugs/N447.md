# N447: A store whose disk hangs says that it is serving

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_failing_disk.py::test_a_store_whose_disk_hangs_reads_as_down_until_it_answers`
- **Found by:** a tester of the operator's tools

**How it showed.** With one store's file system frozen, all three read as up. Another was then restarted, and hopsight was blind for as long as the disk hung. No command was named,
`give-up-store` changed nothing, and a restore was refused.

**Cause.** The guard's loop was stuck in a write, while the thread that gives its reports needs none and went on giving the last state.

**Fix.** A thread writes a byte every 2 s. While that has gone unanswered for 10 s the guard gives no report, so the store counts as down, like a paused one. The test was seen to fail without the fix.

**Cost.** One more flush of each store's disk every 2 s, and a file `pulse` in its folder.
