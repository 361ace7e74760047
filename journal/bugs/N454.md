# N454: The stores do not go on while one that was given up is paused or hung

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_given_up_but_running.py::test_a_restore_comes_up_beside_a_paused_store_at_loopback_addresses`
- **Found by:** a tester of the operator's tools

**How it showed.** After `give-up-store` and `restore-ledger` no ledger came up, until the store that was given up woke.

**Cause.** An empty etcd asks every member for the list of members and for its version. It waits without end for one that accepts and never answers, and believes one that answers for the old ledger.

**An attempt that failed.** An empty starter was given a proxy that refuses, for all stores but the other starter. Go sends nothing for a loopback
address through a proxy, and it did not help with [N643](N643.md).

**Fix.** The guard of an empty starter asks the first starter for the members and the cluster's ID, and writes the head of a log itself
(`Node.begin_log`). With a log, etcd asks nobody and waits to hear from the leader. A store that joins a quorum does the same while another is silent,
which takes five stores (`test_one_of_five_stores_comes_back_while_another_is_paused`). The tests fail without the fix.

**Cost.** The guard now writes one more kind of etcd's records.
