# N110: Below leaves that end no IP-in-IP, large packets are not tested on their way up

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_look_alikes.py::test_large_packets_that_a_tor_loses_on_their_way_up_are_alerted_below_leaves_without_ip_in_ip`
- **Known issue:** Where the switches above a ToR end no IP-in-IP, a fault that takes only large packets on their way up, or only east-west traffic, is not found.

**How it showed.** In the review of [W28](W28.md). A ToR that lost 5% of its packets of over 128 bytes on their way up harmed no probe.

**Cause.** A reset is small, so only loopbacks test that. They are pinned switch by switch, and a leaf without IP-in-IP stops them short of a ToR that has it.

**What was done.** `untested` spoke only of east-west traffic, and now says this too. That is no fix. One would need loopbacks that are
addressed straight to the ToR, whose paths are not known beforehand. They were not built.

Such a ToR does not read healthy, since one of its tests gets no probes: it was `partial` in every reading of two simulations.
