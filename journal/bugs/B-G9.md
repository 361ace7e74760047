# B-G9: A leader that was paused and deposed could answer a read with old values

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_stale_reads.py`, `tests/ledger/store/test_etcd_programs.py`
- **Found by:** reading etcd's changelog for 3.4.42

**How it showed.** On etcd 3.4.23, a key was written as `old`, the leader was paused, and the other two confirmed `new`. The first leader, on resuming, answered `Etcd.read` with `old`: in 4 of 4 runs.

**Cause.** etcd confirms a read with a heartbeat that bears the read's ID, and an answer to that heartbeat confirms every read queued before it too. A follower that has waited 0.5 s
asks again under the same ID. If that repeat and an old answer are still on their way when the leader resumes, they confirm a new read for it. The test holds back those bytes, one direction of one link, and delivers them just then.
The first try did not reproduce it, in 4 runs: each guard reads its own etcd, and those reads took the heartbeats' one ID. So the guards make it rarer, and an etcd without guards has no such luck.

**Fix.** Every transaction, and the read before a backup, also deletes a key that never exists. etcd then commits it through the log, which a deposed leader cannot do. The revision does not move.

| option | why not |
| --- | --- |
| require etcd 3.4.42 | Debian 12 has 3.4.23, and conda-forge offered 3.4.16 |
| ask a second member for its term after each read | a reply's term is filled in when it is sent, not when the read was confirmed |
| read twice | makes it rarer, and proves nothing |

**Cost.** A read now waits for a flush on two stores, as a write does. The guards' own looks at whether a store has a quorum are unchanged: they read no values.

**Restoring.** etcd 3.6 moved `snapshot restore` from `etcdctl` to `etcdutl`, so a restore takes `etcdutl` where there is one. That is tested with scripts in the two programs' places, not on a real 3.6.
