# COR4: A dead ToR gets no page if it is its pod's only probed one

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_untested_parts.py::test_a_dead_tor_is_paged_though_it_is_the_only_one_of_its_pod`

**How it showed.** In an independent test on real processes, a ToR died in a pod whose other rack was excluded, or that had no other. No page came in 20 s.

**Cause.** No other ToR cleared its leaves, so nothing could be proved. The page for a whole pod asked for two stopped ToRs, and that for one ToR asked for another that forwards.

**Fix.** The page for one ToR is also written when no other of its pod has stopped. It lists the leaves as the other cause. That was a rule for one case: [NET2](NET2.md) replaced it.

**Cost.** That page takes about 7 s.
