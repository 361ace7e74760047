# N513: An archive file with a damaged inode stops the feed, every query and retention

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/archive/test_archive_loss.py::test_a_file_that_the_file_system_has_damaged_is_a_hole_and_holds_up_no_expiry`
- **Found by:** a tester of the operator's tools

**How it showed.** On a real ext4, the outcome feed answered 503 there for good, `query` exited 2, and no later file was dropped.

**Cause.** Only a missing file or an I/O error made a hole. Listing failed on a file that could not be looked at, and expiry on one that could not be
deleted.

**Fix.** The file system's own errors of damage make a hole too, a folder is listed by name only, and such a file is left behind when it expires. The
test fails without the fix; the listing was tried only on the real ext4.
