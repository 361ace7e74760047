# N284: Stores that are started on new addresses stand still, and refuse the restore that they need

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_restore_races.py::test_stores_that_are_started_on_a_changed_configuration_ask_for_the_restore_and_take_it`
- **Found by:** a tester of the operator's tools

**How it showed.** After a backup the stores got new ports, and were started before the restore. They waited "to elect a leader" for good, and `restore-ledger` said that one was running a ledger.
With two stores added instead, the old three served as if all was well, and the new ones could never join.

**Cause.** etcd keeps the members that it was founded with. Its guard took the failed election for bad luck, and began the next round at once.

**Fix.** When etcd is overdue, or answers with another number of members, the guard compares their addresses with the configuration. If they differ it stays stopped, and the page says to put the addresses back or to restore.
Both cases were seen to fail without that.

**Cost.** With new addresses that takes 15 to 30 s. Stores whose number was changed no longer serve until the restore.

**What a tester of this fix found.** With fewer stores than before, the restore was still refused for 110 to 290 s. An etcd that lists more members than
the configuration now counts too: the test's case `fewer`.
