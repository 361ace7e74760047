# N510: After a restore, `query` gives other outcomes for probes that it had already reported

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_going_back.py::test_a_query_keeps_the_true_outcomes_of_a_batch_that_was_open_in_the_backup`
- **Found by:** a tester of the operator's tools

**How it showed.** The same 74 batches held 227,267 probes before a restore, all answered, and 1,239,239 after it, most of them
`insufficient_evidence`.

**Cause.** Batches that were open in the backup are sealed again as orphans, with every ID that they had reserved. Of two files with one batch, the
query kept the listed one.

**Fix.** A seal that its prober reported on wins over an orphan's. The test fails without the fix.

**Cost.** After a restore, a query that meets an orphan reads all the files from between the backup and the restore.
