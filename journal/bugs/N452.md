# N452: A store that was given up comes back with its etcd running, and overwrites the new ledger

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_given_up_but_running.py::test_a_store_that_wakes_with_a_higher_term_neither_overwrites_the_new_ledger_nor_answers_for_it`
- **Found by:** a tester of the operator's tools

**How it showed.** A store that was cut off was given up, and the ledger went on from an older log. When the cut healed, writes confirmed since were gone from all three disks, or mixed with the old ones.

**Cause.** Only the guards knew of generations. To Raft it was one cluster, in which the returning etcd had the higher term, and it won before its guard had looked.

**Fix.** Each start without a quorum gives the starters a new etcd cluster ID (`store/fence.py`), so no etcd from before can talk to them. A higher term would not do: the old store
would still have claimed entries that it holds in another history, and answered from it.

**Cost.** A few bytes and a flush in each log file at such a start. The format is the same. `etcdctl` shows another cluster ID afterwards.
