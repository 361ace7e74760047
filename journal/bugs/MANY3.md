# MANY3: Among a thousand faults, a sound switch is alerted, and an all-clear is false

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_many_faults.py` holds the second count. None shows the rest
- **Found by:** a drill at 12,000 switches on separate machines

**How it showed.** At `d3c6c5eb`, a sound ToR was paged for its link to a faulty leaf, and a sound leaf beside three faulty ToRs. None of those faults was proved yet. `ce5227de` had no false alert in such a storm.

**Cause.** Both proofs were their trial's first weighing, of losses some seconds old, with few probes on the other links.

**Fix.** Among many faults, a link or a switch above the racks is proved a second time, with controls. [WRONG3](WRONG3.md) and [WRONG4](WRONG4.md) close the two holes in the doubts, and have not run at full size.

**What remains.** At `485431b7` no sound switch was paged, but a sound spine got a warning as 21 faults below it were ending. One alert was resolved while its fault lasted, and a right one listed three wrong probes. None of these is traced.
On a starved third of the fleet, one alert gave 0.04% and failed the check of its rate.
