# N283: A restore that was overtaken while its store was down is used later

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_restore_that_was_overtaken_while_its_store_was_down_does_not_undo_later_writes`
- **Found by:** a tester of the operator's tools

**How it showed.** A backup was restored on `store-0`, whose guard was not started. The other two came back whole, `store-0` was given up, and they confirmed an acknowledgement.
At their next outage `store-0` was there, and all three went back to the backup. The same followed a restore on a machine that could not reach two serving stores.

**Cause.** The backup's generation is the later one. [S3](S3.md) set it aside only if its store's guard saw a quorum.

**Fix.** Each store notes on its disk, every second, that it is serving, and a restore notes when it was made. A restored copy goes to `former-*` if any store has served since. Both cases were seen to fail without that.

**Cost.** It rests on the clocks, since no guard need be running at a restore. If the restoring machine's clock is behind the last service, and neither a guard nor its own disk nor the backup shows that, the restore is set aside,
and the log says so. If they do show it, the restore stands as before ([S18](S18.md)), without this protection.

**Not chosen.** A later generation for a round that leaves out a given-up store needs the clocks as much, and misses the second case.
