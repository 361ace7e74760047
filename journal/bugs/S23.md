# S23: One plan of store failures took 15.3 s to resume

- **State:** no bug
- **Kind:** late or missed
- **Test:** none: it has not come again. `benchmarks/store_failures.py "old:L pause:L@new_term cut:G"` runs it

**How it showed.** Once, in the minute in which the virtual machine was being snapshotted ([fixed-members.md](../fixed-members.md)).

**What was tried.** 12 runs then, 20 later and 10 on the present guard all resumed within 1.1 s. The guard's only timer of 15 s runs in a
round, or stops a store for one that waits; in this plan two stores keep running and elect a leader without either. That the snapshot caused
it is likely, but not proven.
