# N93: One damaged disk needs a person, if all stores stopped and its log is the longest

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_one_damaged_disk.py`
- **Found by:** the check of the promises from outside

**How it showed.** In the audit's run `restores`, all stores were killed and `store-0`'s database was damaged. Its log ended at entry 409, and `store-2`'s at 408.
The two sound stores waited, and named the command. `stores.md` said that they would, but P38 says that one damaged disk needs no person.

**Cause.** The entry was confirmed if one of the other two disks is an old copy, and nothing shows whether it is. So `rules.newer_but_damaged` left it to the operator.

**Fix.** Nothing is given up. The sound stores' guards fetch the entries that they lack from the damaged store's guard, and add them to their own logs as a
leader would have (`store/rescue.py`). They then hold the newest log, and start. It works too if the damage is in the log itself, further back than those entries.

**The test was replaced.** The old one asked the rules to start the damaged store, on which no etcd can run. The new ones use real stores, make the other
disk an old one so that the last entries really were confirmed, and require them on all three stores with no command and no loss noted. Three were seen to fail without the fix.

**Cost.** A guard now answers questions, after its report; older guards still read that. It also writes to etcd's log, in this case only.

**Where no fix is possible.** If the damage is in those very entries, they exist nowhere. The disks then look the same whether the entries were confirmed or not,
so to go on could lose a confirmed write unasked. The stores still wait for `give-up-store`, as they do if both other disks are older than the whole of the damaged one's log.
