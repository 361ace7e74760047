# N448: A log that the disk cannot read ends its guard again and again

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_failing_disk.py`
- **Found by:** a tester of the operator's tools

**How it showed.** With one log's inode spoilt on ext4, its guard crashed about 20 times in 40 s. With a quorum it never rejoined, and after a stop of all stores the other two waited for a person.

**Causes.** An error from reading the log was not caught. And every old copy was deleted by way of one name, which a file that cannot be deleted kept taken.

**Fix.** Such an error is damage, like a log of garbage, and the log is read again every 10 s in case it passes. Each deletion has a name of its own, and what cannot be deleted stays in `trash-*`.
The log and the database are read through before they are mapped, so that a bad sector is an error too and not a signal; no real bad sector was tried. The tests were seen to fail without the fix.
