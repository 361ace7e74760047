# WIRE5: At a pair of ToRs, loss of whole flows with their copies is paged only if it takes loopbacks too

- **State:** open
- **Kind:** late or missed
- **Test:** expected to fail: `tests/lab/sim/test_bonds.py::test_a_black_hole_towards_the_hosts_that_takes_the_copies_too_is_named`
- **Known issue:** At a pair of ToRs with bonded servers, a black hole or outages that take the copies too are paged only if they also take loopbacks: so not on the ports to the hosts, nor without IP-in-IP. Both ToRs read `partial`.

**How it showed.** A black hole took a tenth of the flows that one ToR sent to its bonded servers, and their ingress copies too. Nothing was paged in 12 s, and both ToRs read `partial`.

**Cause.** Such a flow is last seen at the leaf, which may have hashed it to either ToR. The analyzer then takes it for no evidence, since a guess would name the sound one half of the time.

**What a fix needs.** Repeats of that flow that are pinned to each ToR in turn. A plan cannot pin a probe to a host.

**Not built:** going by the share of flows that each ToR copies, as for [a bundle's member](WIRE1.md). A hole for a tenth of one ToR's flows would take about 10,000 runs at each analyzer, and one for 1% a million.
