# TUN6: A ToR whose IPv6 tunnel has stopped can be paged for losing IPv6, and its alert can outlast a repair

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_one_family.py`, its last two tests
- **Found by:** an independent test of the answers, on real processes

**How it showed.** On dual stack, a ToR stopped unwrapping IPv6 (`decap_limit` with `family: 6` and `per_second: 0`), and all routed traffic passed. A sound ToR was then paged as a critical black hole of 90% of IPv6. One that lost 0.6% was paged as losing 97%. After a real loss at such a ToR was mended, its alert was still open 80 s later. About 40 other stops of a tunnel paged nobody. `ce5227de` does the same. Every run shared three cores with another cluster.

**Cause of the page.** A tunnel was ruled out once 16 of its family's routed probes were lost at the ToR, and few of the other's. But a trial sends nearly all its probes in the family that it suspects, and a busy host's losses counted too.
With a tenth of the hosts busy, and two tiers, the simulator showed it in one seed of eight.

**Cause of the open alert.** The dying loopbacks were the best fit at every weighing, and seemed to be the proved fault's. In the simulator 5 alerts of 21 were open 64 s after the repair.

**Fix.** Routed probes count only if the switch could have lost them, and if it loses at least a sixteenth as large a share of them as of the loopbacks.
A switch with a light fault and a stopped tunnel is treated as one that ends no IP-in-IP, so routed probes follow its fault. All 21 alerts then resolved within 31 s.

**Cost.** Such a switch gets no marked loopbacks of the other family either, until a minute after its tunnel was last seen stopped under an alert.
