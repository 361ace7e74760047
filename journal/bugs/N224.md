# N224: A link that is shut holds back the alert for a black hole two hops away

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_the_fault_is_alerted_in_time[a spine above it is switched off]`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700013` a ToR that dropped 4% of its replies' flows was not alerted in 22 s, while a spine of its pod was switched
off.

**Cause.** Whole runs whose next hop no copy shows proved nothing while any link beyond that hop stopped loopbacks. That included links which routed
probes were known to go round.

**Fix.** Only a link that is dead, or may yet turn out so, counts. Without the fix the test's alert takes 11.2 s; with it, 1 s.
