# N540: A damaged folder of marks stops the archive, and no cure is named

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_damaged_day.py::test_a_damaged_folder_of_marks_names_the_command_that_cures_it`
- **Found by:** a tester of recent fixes

**How it showed.** With the inode of `identity/ID` cleared on ext4, archiving stopped and `query` gave only the system's error.

**Cause.** That folder is what shows that this is the ledger's archive, so nothing may go on without it.

**Fix.** The error says so, and names `give-up-archive`. The test runs that cure, and reads every outcome afterwards.
