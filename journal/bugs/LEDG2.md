# LEDG2: Two clusters that list the same etcd become one ledger

- **State:** partly fixed
- **Kind:** false statement
- **Test:** `tests/api/test_two_clusters.py`
- **Found by:** an independent test of the operator's tools

**How it showed.** A staging cluster served production's alerts, replaced its topology and fenced its nodes. One alert was resolved while its fault lasted.

**Cause.** The ledger held nothing by which a node could tell whose it is.

**Fix.** It holds [a mark of its cluster's secret](../cluster-mark.md), and a client with another secret makes no call on it. An api node then exits with one line. The other nodes log that line and wait.

**Cost.** With an etcd of one's own, each process makes one more read every 5 s, which takes no commit. An api node that starts while that etcd is away waits 2 s longer.

**What is left.** Two clusters with the same secret are still taken for one. So are two that shared an etcd before the marks, and a second that arrives while no api node of the first has been upgraded.
The first has no fix without a new setting: a node with the cluster's secret and another name is just what an operator starts to add a prober.
