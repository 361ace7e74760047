# N93: One damaged disk needs a person, if all stores stopped and its log is the longest

- **State:** open
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_one_damaged_disk.py::test_stores_go_on_by_themselves_when_the_damaged_one_had_logged_one_entry_more`
- **Known issue:** If all three stores stop, and the one whose log is the longest comes back with a damaged database, hopsight stays blind until you run the `give-up-store` that it names.

**How it showed.** In the audit's run `restores`, all stores were killed and `store-0`'s database was damaged. Its log ended at entry 409, and `store-2`'s at 408.
The two sound stores waited, and named the command. `stores.md` says that they will, but P38 says that one damaged disk needs no person.

**Cause.** The entry was confirmed if one of the other two disks is an old copy, and nothing shows whether it is. So `rules.newer_but_damaged` leaves it to the operator.

**Not tried.** Going on without that entry would trade this wait for a silent loss (P3). A fix has to keep the damaged store's log, which was sound here, and give it a sound database.
