# ALR1: A bundle's member that drops large packets on their way up reads healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_bundles.py::test_a_member_that_drops_large_packets_on_their_way_up_is_paged`, `tests/lab/sim/test_bundles.py::test_an_empty_rack_below_bundles_is_not_healthy_since_no_probe_spreads_over_their_members_downwards`

**How it showed.** In an independent test on real processes, one member of each of four bundles dropped 30% of the large packets from its ToR. Some got no page, and both of their ends read healthy.

**Cause.** Only loopbacks were large on the way up, and all of a prober's have the same outer header, so they took one member.

**Fix.** Loopbacks that are routed home, in the baseline, in trials and in the check before `healthy`: see [the decision](../bundles.md).
Nothing spreads over the members down to a switch with no host below it, so that one is `partial`, and such a member's fault may get no page.

**Cost.** More probes on fabrics with bundles. A member that drops every large packet is called a black hole, since it takes whole flows.
