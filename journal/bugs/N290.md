# N290: Two backups to one name spoil each other

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_restore_races.py::test_two_backups_to_one_name_do_not_spoil_each_other`
- **Found by:** a tester of the operator's tools

**How it showed.** Two runs of `backup-ledger` wrote to the same unfinished file. One crashed, or reported success for a file that the other had just emptied.

**Fix.** Each has an unfinished file of its own, and the last to end replaces the backup whole. The test was seen to fail without that.

**Cost.** A run that is killed leaves its `.part` file behind, and no later run overwrites it.
