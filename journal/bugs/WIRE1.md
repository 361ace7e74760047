# WIRE1: A fault on a bundle's member that no loopback takes may get no alert

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabric_files.py::test_a_fault_on_one_member_of_a_bundle_is_put_on_that_bundle`, `tests/lab/sim/test_fabric_files.py::test_a_member_that_eats_replies_does_not_get_the_tor_below_it_paged_as_a_whole`, `tests/lab/sim/test_fabric_files.py::test_a_member_that_drops_every_reply_is_put_on_its_bundle`

**How it showed.** On `parallel-links.yaml`, which has one prober and bundles of two, with a fault on each member of one bundle in turn. All four faults at the spine's ingress
were paged within 3 s. Of seven at its egress, two were paged and five were not within 13 s; the ToR read `partial` in the two of those that we looked at. The same loss on the whole bundle was paged in 0.7 s.
No sound switch was named. One had wrong details: [WIRE4](WIRE4.md).

**Likely cause.** A loopback's outer header has the prober's address, the next switch's, and no ports. So it passes by the sound member, and counts as a control that clears the link,
while the routed probes that die there leave no copy that shows their next hop.

**Fix.** A supposed fault on a bundle may spare loopbacks (`UNPINNED`), and its trial then sends routed probes. Nor do loopbacks clear a bundle of lost replies any more:
that had paged a sound ToR as a whole, for a member of its spine that ate 1%. Of 24 random faults on members, 13 were paged in time and on the right link before, and 20 after the first change.
The second mended two more; it was tried on six of the 24.

**Whole flows.** When a member takes whole flows, no copy shows which bundle they took. The lower switch was paged as a whole, also where the upper one ate them; and a member that loopbacks do take got that page
as a second one. The same flow, pinned by an outer header, would hash to the loopbacks' member again. `evidence/members.py` goes by the share of flows that each bundle passes instead, in both directions and at any level,
and holds a page for the switch back until that share is known.

Of 24 dead members (each of two members, on three links, in four ways) all were paged once and on the right link, 23 within 3.0 s and one in 6.2 s. Of four of those before, three were wrong.
A ToR's own black hole for a quarter of its replies is still paged in 1.0 s.

A member that loses only a few of its flows changes its bundle's share by less than can be measured. That page names the switch, and lists its bundles as the other cause.
