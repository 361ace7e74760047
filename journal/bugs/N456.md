# N456: `query` says that outcomes are lost when they have only expired

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/archive/test_retention.py::test_what_a_former_ledger_had_dropped_is_no_hole_in_a_new_one_but_what_it_loses_is`, `::test_a_file_that_expires_as_a_query_begins_is_no_hole_though_the_archives_clock_lags`
- **Found by:** a tester of the operator's tools

**How it showed.** It exited 3 if a file expired just as it began, once the api nodes had ever been down. It did so too after a restore, or `found-ledger` on an old archive, for the stretch that the former ledger's files no longer held.

**Causes.** A file that the ledger does not list is dated by the wall clock, and was compared with the archive's clock, which falls behind with every downtime. And gaps were sought among the files of two ledgers at once.

**Fix.** Such a file's age goes by the wall clock. A gap before a file is a hole only if an older file is still kept.
