# N701: When all the ToRs of a pod die together, none is alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dark_pod.py::test_the_pod_gets_one_true_page`
- **Found by:** a tester of the core, on real processes

**How it showed.** Four ToRs went down at once, and none was alerted. Their leaves were, which was [N700](N700.md).

**No probe can tell, unless the leaves make egress copies.** It is [N27](N27.md) with more leaves. Whether the ToRs are dead or the leaves drop all, each packet for that pod is copied as it enters a leaf
and never again, no ToR sends a copy, and nothing comes up. To name either side is to page sound switches in the other case. If one ToR lives, the others are alerted within 2 s.
`tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times.

**What there is.** The notices came within 4 s in the simulator, and stayed for the 65 s of the fault.

**Also seen.** If those ToRs end no IP-in-IP the notices took up to 9 s, and until then a ToR could read `out_of_service`. That was before [N830](N830.md), [N831](N831.md) and [N833](N833.md), which are the same doubt in other settings.

**Fix.** The pod gets one page, which lists its ToRs and its leaves: see [two-causes.md](../two-causes.md). If only large packets or one class are cut off, or only for a second at a time, there are still just the notices.
