# DAT4: One api node whose clock is ahead deletes the timeline, results of `verify` and loss curves

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_ages.py`

**How it showed.** A review of the uses of the wall clock found it. On a real store, one sweep by a node that was eight days ahead left no timeline and no result.

**Cause.** Each node compared a record's time with its own clock. A writer whose clock was behind had its records deleted early in the same way. The records of removed labels, which keep a late request from undoing the removal, went likewise.

**Fix.** `ledger/ages.py`. Api nodes leave a mark in the ledger for each ten minutes of running time, and a record goes only once a mark with a later revision is old enough. Comparing records' times with the archive's clock would have mended only the reader's half.
The list of a topology's switches is now deleted, and relied on, by compare-and-set. Files of outcomes that a restored or new ledger does not list went by the time in their names, and now also wait for a whole retention of running time. Listed ones, and topologies, already went by running time. Alerts still move to the archive by the wall clock, which loses nothing.

**Cost.** About 1,200 empty keys. Records from before the upgrade stay for one more retention, and so do unlisted files after a restore.
