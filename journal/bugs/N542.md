# N542: Stalled hosts beside an overflowing capture start a mended leaf's clean spell again

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_overflowing_capture.py::test_the_alerts_of_mended_leaves_above_them_resolve_in_time`
- **Found by:** the check from outside

**How it showed.** At d36042b three alerts of the audit took 60 to 72 s to resolve. In a drill, ten leaves were mended; then racks below them stalled
while an analyzer stuttered. Three resolved 25 to 39 s later than the rest, and none did without the stalls. With a capture that overflows in each pause,
the simulator shows it too: in four seeds of four, one leaf of four took 43 to 65 s, and the others about 33.

**Cause.** Where the overflow took a ToR's copies and left the leaf's, a probe that a stalled host had not answered seemed lost on the link between them.
That proved nothing, but it was enough to count as the fault's return.

**Fix.** Above the ToRs, where loopbacks can cross the fault's place, a probe to a slow host no longer ends a clean spell, unless such probes prove a fault.
All 16 leaves then resolve within 35 s, and four that go on losing stay open. The test fails without the fix.

**Cost.** A flapping fault that takes no loopbacks, and only probes to stalled hosts, must be proved again to keep its alert open between its spells.

**Not traced.** In the drill the localizers once logged a sound leaf as proved to lose a third or more, though no alert was written. No simulation named a sound switch.
