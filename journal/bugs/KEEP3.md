# KEEP3: Two clusters with one archive delete each other's outcomes

- **State:** partly fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_shared_archive.py::test_a_new_ledger_takes_no_archive_that_another_is_writing_to`, `tests/ledger/archive/test_shared_archive.py::test_if_both_began_together_neither_drops_the_others_files`, `tests/ledger/archive/test_shared_archive.py::test_nor_does_a_query_count_the_others_outcomes`
- **Found by:** a reading of the code, confirmed with a real etcd

**How it showed.** A second cluster, with a retention of one day, was given the archive of one that keeps seven. It dropped the first's files, and `query` counted the outcomes of both.

**Cause.** A file's name does not say whose it is. Each ledger took the other's for its own from before a loss.

**Fix.** A ledger that has never archived, and knows of no loss, takes no place that has had a file in the last three `file_seconds`, and says why. No unlisted file or old topology is dropped while another unlisted file is within the retention.

**Left.** Both still take the place if they begin together, or one begins while the other is down. `query` then counts both. Files of the same second and positions overwrite each other. A cluster that has stopped for the other's whole retention loses its files.
A name with the ledger's ID would mend that, but nodes of 0.2.0 could not read it during an upgrade.

**Cost.** A ledger that is founded anew, if no node knows of the old one, archives nothing until 90 s after the last file of the old one.
