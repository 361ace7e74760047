# NET3: A pod's only probed ToR gets no page if it dies in a reboot or a pause

- **State:** fixed
- **Kind:** lost page
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py::test_the_last_tor_of_a_pod_is_paged_if_it_dies`
- **Found by:** an independent test of the fix for [COR4](COR4.md), on real processes

**How it showed.** The ToR came back dead from its maintenance, or died while probing was paused. No page and no notice came in 25 s.

**Cause.** The page asked that the decider had seen the ToR stop: loopbacks until the end, and probes dying just above it from that moment on. After a pause the decider begins afresh, and has seen no loopback. In a reboot, routing goes round the ToR at first.

**Fix.** It is enough that a link to it is now dead, which means that routed probes die there with the loopbacks, and that it has been silent for 6 s. See also [NET2](NET2.md).

**Cost.** A sound ToR without IP-in-IP that is back before its mirror and its hosts gives the same packets. It now gets that page too, as it does in a larger pod, and the page lists that cause: see [NET6](NET6.md).
