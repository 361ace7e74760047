# R10: After a prober's death, a change of topology left the others without an analyzer

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/analyzer/test_changing_over.py`

**How it showed.** In virtual time, all three analyzers stayed 4 s on the old topology to seal a dead prober's batch ([A11](A11.md)).

**Cause.** Each waited for the batch to be sealed, though one is enough to seal it.

**Fix.** Only the first live analyzer waits. The others go ahead as soon as their own seals are written.

**Cost.** With a single analyzer the wait remains: the batch's outcomes would otherwise be late. If the first dies while it waits, the others seal the batch
once they have started again, which may be late.
