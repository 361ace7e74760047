# N454: The stores do not go on while one that was given up is paused or hung

- **State:** partly fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_given_up_but_running.py::test_so_it_does_at_loopback_addresses`
- **Found by:** a tester of the operator's tools
- **Known issue:** If the stores are at loopback addresses, a restore, or giving up two stores, waits for as long as a store that was given up is paused or hung; kill that store.

**How it showed.** After `give-up-store` and `restore-ledger` no ledger came up, until the store that was given up woke.

**Cause.** An empty etcd asks every member for the list of members and for its version. It waits without end for one that accepts and never answers, and believes one that answers for the old ledger.

**Fix.** An empty starter is given a proxy that refuses, for all stores but the other starter. `::test_a_restore_comes_up_beside_a_paused_store_which_joins_it_when_it_wakes` shows it.

**What is left.** Go sends nothing for a loopback address through a proxy. The store cannot be left out of etcd's `initial-cluster`, or given a false address there, since etcd checks that list against its peer's.
