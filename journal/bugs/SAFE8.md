# SAFE8: A lossy leaf reads mitigated while it still joins its racks

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_simulated.py::test_a_leaf_that_still_joins_its_racks_is_not_mitigated`

**How it showed.** An independent test of the commands, on real processes, found it. Only the leaf's two uplinks were shut.

**Cause.** A switch that no probe reaches from above was taken to be off.

**Fix.** Such a switch, if it has an alert, gets loopbacks from below. It is mitigated only once all but one of its links downwards are seen to stop them.

**Cost.** Five marked probes a second for each of those links. A leaf that is off, above ToRs without IP-in-IP, no longer reads mitigated.
