# SAFE5: `between` is clear across an alerted spine

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_traffic_between_the_probers_pods_crosses_the_spines`

**How it showed.** An independent test of the commands, on real processes, found it. For hosts in the two pods that have a prober, it counted only their two ToRs.

**Cause.** Traffic was taken to turn at switches that are above both racks, by levels that count from the probers.

**Fix.** The paths are the wiring's shortest ways (`shortest.py`). Two racks that have none of them left are not clear either.

**Cost.** At 12,000 switches, a question about 1,024 scattered hosts takes about 0.2 s.
