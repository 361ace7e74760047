# O8: A store leader that stutters blinds the cluster

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/store/test_stutter.py`

**How it showed.** The leader was paused for 0.4 s of every 0.5. The cluster was blind for 9 to 10 s, and outcomes took up to 11.6 s.

**Cause.** Each pause is shorter than an election timeout, so the store went on leading, and every call waited for it.

**Fix.** Twice a second each guard times a read. If that is slow, it times every store for a second. If the leader stalls for over a third
of that, and three times as much as this store and a majority with it, the guard has the lead moved to its own store (`store/stutter.py`). A
guard that stutters itself finds all alike, and does nothing.

**Cost.** Two more reads a second on each store.

**Measured.** In `drills/store-stutters.yaml`, on real processes, 17,724 outcomes were late before the fix, by up to 19.4 s. With it none
was, and all five alerts came within 2.8 s. A leader whose every `fdatasync` was held up for 0.15 or 0.35 s also lost the lead, within 3 s.
Each store in turn, paused or cut off for 0.4 s of every 0.5, with TLS: no outcome was late, and the slowest alert took 8.7 s.

**Attacked.** The logs of drills on starved cores were searched for moves of the lead. Outside the drill of stutters, two drills of 270 s
had one each. It never went back and forth there.
