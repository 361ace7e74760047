# N644: A store that was given up cannot get a new address, if the others start before it

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_given_up_but_running.py::test_a_store_that_was_given_up_gets_a_new_address_by_a_restore_though_the_others_start_first`
- **Found by:** a tester of the operator's tools

**How it showed.** After the documented backup, change and restore, the other two served their old copy. So the restore was not used, and the store at
the new address could never join. Nothing named the cure.

**Cause.** A starter compared its copy's members with the configuration only if their number was wrong, or if it found no leader.

**Fix.** It always does, before any client can reach it. The two then wait, and the restore stands. The test fails without the fix.

**Cost.** If one store's address is changed without a restore, the other two no longer go on after a loss of quorum. The page names the cure.

**Second reading.** Where the configuration has a name for the copy's address, one failed lookup condemned a sound copy. It no longer counts against
one that has a leader (`test_a_lookup_that_fails_does_not_condemn_a_copy_that_has_a_leader`). The other way round, with a name in the copy and its address in the
configuration, one failed lookup still makes that store refuse its copy until it is restarted. That is by reading, and no data is lost.
