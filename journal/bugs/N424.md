# N424: A switch that was off beside its dead twin is paged when it is back

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_switch_that_was_off_beside_its_dead_twin_is_not_named_when_it_is_back`
- **Found by:** tracing [L19](L19.md)

**How it showed.** One spine was switched off as its twin died. Two seconds after both were back, the first was paged for 0.4%.

**Cause.** Its links from below had read as dead, by the twin's losses. That routing went round it kept it from being named, but only while it did. The loopbacks that had died were still in its trial's count.

**Fix.** When routing was last seen to go round each switch is kept, and loopbacks that died on its links until then are not its own. The test failed without the fix.
