# LEDG5: `status` does not name a store whose disk hangs

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/store/test_failing_disk.py::test_a_store_whose_disk_hangs_is_named_and_nobody_is_told_to_start_it`
- **Found by:** an independent test of the operator's tools

**How it showed.** With one store's disk frozen, `status` had no trouble. When another store restarted, `HopsightBlind` said to start the one that was running.

**Cause.** A guard whose disk hangs gives no report, so that it reads as down. Only the reports were looked at for sick disks.

**Fix.** Such a guard answers with a line that is no report. Other guards, of any release, still take it for down. An api node names it, and its advice is to get that disk to answer.

**Cost.** None.
