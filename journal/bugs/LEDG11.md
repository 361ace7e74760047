# LEDG11: A node without the ledger takes the fleet back to an old topology, or holds up a new one

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/cluster/test_rollout_without_the_ledger.py`
- **Found by:** an independent check of the clients' record

| how it showed | cause | fix |
| --- | --- | --- |
| A prober restarted in an outage. An alert in a rack that had been added by `apply` was resolved, as "no longer in the topology". | It started on its own file, and all nodes follow the first prober's version. | A prober tells no version until it has read the ledger. |
| One analyzer was cut off from the stores, and an applied rack was never probed. | The probers wait until every live node holds the new version. | Each node says whether it is cut off, and those are not awaited while they are at most half of their role. |
| An analyzer that restarted without the ledger swallowed its share of the copies. | It stayed live, though it lacked the version that the probers run. | Such a node sends nothing and answers no health check until it has the ledger again, so it counts as dead. |

A copy of the applied topology on each node's disk would spare most such nodes the wait. But it may be old or missing too, so these rules are needed anyway.
The flag by which a node stands aside would not do either, since only nodes that have the ledger heed it.

**Cost.** If over half of the analyzers are cut off, a change still waits for them.
