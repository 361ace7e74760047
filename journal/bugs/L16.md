# L16: Too few sound switches read healthy

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_a_sound_fabric_with_policers_reads_healthy`
- **Known issue:** Many sound switches read `partial` where mirrors or IP-in-IP are policed, or where there are many faults: in the audit only 20 to 32% read healthy, and 80% is promised.

**How it showed.** The median share of healthy switches was 20 to 32% in three audits, and 60% in a simulated one. The test has 16 switches and
no fault, with every mirror and the ToRs' IP-in-IP policed. All read healthy from 4 s to 9 s, and then none does for 10 s.

**Cause.** Not traced in the test's case. In the simulated audit most were ToRs that failed their loopback test; by reading, because one lost
zigzag counts against every ToR on it. So more cores alone may not mend it. No fix was tried. See also [X12](X12.md) and [N124](N124.md).
