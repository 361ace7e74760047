# CELL5: While owners keep failing at full size, a false all-clear and weak evidence

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** Once each in six runs of `benchmarks/cell_owners.py` on `larkfield-production`, both at seed 4001. At b13a591c, the alert for `spine-7-15` was taken back at second 98 (`no_false_all_clear`): its bit errors began at 82, the owner of its cell was paused from 86 to 92, and it was paged at 102. At 185706a1, only one of the three probes in the alert for `tor-112-1` bore it out; the alert itself was right. [The runs](../cell-ownership.md).

**Cause.** Not traced. The records were not kept.
