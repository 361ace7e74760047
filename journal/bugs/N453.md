# N453: A store that was cut off during a restore never rejoins, and reads as up

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_given_up_but_running.py`
- **Found by:** a tester of the operator's tools

**How it showed.** Its guard said `serving` for ever, `hopsight_store_up` was 1, and the next failure of a store stopped the ledger with no advice.
One that had been paused instead woke, noted that it had just served, and so had the restore thrown away.

**Causes.** A store gave way to a later generation only while it had a leader, and another cluster never gives it one. The time of service was taken from etcd's status, which needs no quorum.

**Fix.** A store without a leader stops as soon as another serves a later generation. After 5 s without one it reads as down, and does not count when advice is given.
The time of service is noted only after a read that a quorum has confirmed, and is that of the question.

**Cost.** One read a second from each guard, and one more field in its report.
