# NET2: While a leaf is off, a pod's last ToRs die without a page

- **State:** fixed
- **Kind:** lost page
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py`
- **Found by:** an independent test of the fix for [COR4](COR4.md), on real processes

**How it showed.** One of a pod's two leaves was off, and its only probed ToR died. No page and no notice came in 25 s. So it was with the leaf dead.

**Cause.** No proof can come unless another ToR clears the leaves, so the page is one that lists both causes. That asked for loopbacks to die on every link to the ToR, but none gets to the link from a leaf that is off. And it took any dead leaf for the cause, though the other leaf worked.

**Fix.** Only the links from switches that still forward count, for one ToR and for a whole pod. COR4's rule about what the pod's other ToRs do is gone: each ToR that has stopped for good gets that page, unless a proof or its pod's page covers it. Where no loopback shows the stop, the page also lists the ToR's mirror and hosts, as a proved one does. That also pages a dead ToR without IP-in-IP whose trial waited on `rival` for good.

**Found on the way.** A ToR that was switched off beside a dead one was put in a page for the pod. One that routing goes round is now left out.

**Cost.** That page takes 7 to 8 s.
