# LEDG21: One machine with a wrong secret locks a new cluster out of its own etcd

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/test_two_clusters.py::test_a_node_with_a_wrong_secret_that_starts_first_locks_nobody_out`
- **Found by:** an independent test of the fix of [LEDG2](LEDG2.md), which caused it. No release had it

**How it showed.** At a first install, a prober with the wrong `secret_file` came up first and was then corrected. Both api nodes exited with "etcd holds the ledger of a cluster with another secret".

**Cause.** Any node marked an empty etcd, but only an api node keeps the file by which it can add another mark.

**Fix.** Only an api node [leaves a mark](../cluster-mark.md). The other nodes use a ledger that has none, as the earlier release does.

**Cost.** A ledger is guarded from when its first api node of this release starts, and no longer from its first node of any kind.
