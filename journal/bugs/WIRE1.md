# WIRE1: A fault on a bundle's member that no loopback takes may get no alert

- **State:** open
- **Kind:** late or missed
- **Test:** expected to fail: `tests/lab/sim/test_fabric_files.py::test_a_fault_on_one_member_of_a_bundle_is_put_on_that_bundle[egress-1]`
- **Known issue:** If a switch hashes only the outer header, all of a prober's loopbacks take one member of a bundle. Loss as packets leave by another member may then get no alert, even at 100%; one end reads `partial`.

**How it showed.** On `parallel-links.yaml`, which has one prober and bundles of two, with a fault on each member of one bundle in turn. All four faults at the spine's ingress
were paged within 3 s. Of seven at its egress, two were paged and five were not within 13 s; the ToR read `partial` in the two of those that we looked at. The same loss on the whole bundle was paged in 0.7 s.
No sound switch was named. One had wrong details: [WIRE4](WIRE4.md).

**Likely cause.** A loopback's outer header has the prober's address, the next switch's, and no ports. So it passes by the sound member, and counts as a control that clears the link,
while the routed probes that die there leave no copy that shows their next hop.

**What a fix needs.** On a bundle, loopbacks must not clear the link of what routed flows meet, and the control has to be routed flows too. The header cannot be varied: the mirrors' and
the tunnels' rules match the prober's address.
