# N457: Holes whose files were put back close only one at a time

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_archive_loss.py::test_files_that_are_put_back_together_are_forgotten_together`
- **Found by:** a tester of the operator's tools

**How it showed.** Each check looked at one hole, so `status` went on naming files as lost long after all were back.

**Fix.** A check goes on to another hole for as long as each is mended, for up to 5 s.
