# N701: When all the ToRs of a pod die together, none is alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dark_pod.py::test_the_dead_tors_are_alerted`
- **Found by:** a tester of the core, on real processes
- **Known issue:** If all the ToRs of a pod die together, or all its leaves drop everything that goes down, there is no alert, since the two look the same. So it is if only large packets or one class are dropped, or if it comes and goes. Each ToR gets an `ambiguous_loss` notice: treat it as a fault.

**How it showed.** Four ToRs went down at once, and none was alerted. Their leaves were, which was [N700](N700.md).

**No probe can tell, unless the leaves make egress copies.** It is [N27](N27.md) with more leaves. Whether the ToRs are dead or the leaves drop all, each packet for that pod is copied as it enters a leaf
and never again, no ToR sends a copy, and nothing comes up. To name either side is to page sound switches in the other case. If one ToR lives, the others are alerted within 2 s.
`tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times.

**What there is.** The notices came within 4 s in the simulator, and stayed for the 65 s of the fault.

**Also seen.** If those ToRs end no IP-in-IP the notices took up to 9 s, and until then a ToR could read `out_of_service`. That was before [N830](N830.md), [N831](N831.md) and [N833](N833.md), which are the same doubt in other settings.

**Left to do.** An alert that names a pod, and no switch. It would be a new kind of record for every receiver.
