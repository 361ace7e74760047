# HOUR3: Loss of 0.01% does not always get its warning in a minute

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_slow_count.py`, `tests/lab/sim/test_slow_count.py`
- **Found by:** [an independent record of one hour](../hours-record.md)

**How it showed.** At 1,200 switches, of 27 such faults at ToRs among others and failing nodes, one was warned of in 60 s.

**Cause.** All quiet suspects shared a tenth of the marked probes that their proofs take, and a ToR's baseline is slow to raise a suspicion.

**Fix.** [The slow count](../slow-count.md).

**Left.** About one in eight is late at 1,200 switches, and four in ten where a third of a small fabric's switches lose at once.
