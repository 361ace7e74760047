# CHG7: An update gave a quiet fault nine times its rate, just after its prober had died

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Known issue:** At 12,000 switches, an update once gave a right alert nine times its true rate, just after the rack's prober had died.

**How it showed.** `drills/larkfield-changing.yaml` without its `topology_churn`, seed 9928, at `204deadb`, on real processes. `tor-7-8` lost 0.1% on the way down, with its copies, from second 14.
Its prober was killed at 20, and at 26.1 an update said 0.94%. Five other runs of that commit, with the same faults, did not show it.

**Cause.** Not traced; the record was not kept. The prober's death may be a coincidence.
The likeliest cause was in `inference/undercount.py`, which in a large fleet multiplied a rate by a factor for the likeliest onset, with no upper bound.
`2237935f` took that out. The drill has not been run since.
