# N221: What a ToR eats on the way to its hosts is put on the way home

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_the_fault_is_alerted_in_time[its pod sprays packets]`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700001` and `:3700015` ToRs that ate 0.1% at their host ports read as a quarter of that, and were cleared again and
again.

**Cause.** A lost probe is no evidence as far as it may have got beyond its six nearest hops unseen. A hop that no copy named was taken to be sure to
miss its copy. Where runs are sprayed, or are of one probe, that is every hop on the way home, so about 1% of all probes were allowed to vanish so:
ten times the fault.

**Fix.** Such a hop misses its copy as often as the worst mirror among the switches that it could be (`losses._unseen_on_way_home`). Without the fix
the test's fault is never alerted; with it, in 2.7 s.

**Cost.** A look at each of a pod's leaves and their uplinks, for each such loss.
