# N451: A disk that fails while a guard reads its log or database ends the guard

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_failing_disk.py::test_a_file_that_fails_after_it_was_first_read_sends_no_signal`
- **Found by:** a reading of the fix of [N448](N448.md)

**How it showed.** A file that was cut off while it was being read ended the reader with SIGBUS. A bad sector does the same; no real one was tried.

**Cause.** Both files were mapped. They were read through first, but the kernel may drop a page and read it again, and in a large database it will.

**Fix.** No file is mapped. A log is copied into memory, and a database is read entry by entry.

**Cost.** Up to 64 MB of memory while a log is read, and one system call for each entry of a database.
