# WIRE3: Near a prober's own switches, an alert may name a link for a whole switch, or the reverse

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_fabric_files.py::test_a_link_that_no_other_can_be_compared_with_is_not_told_from_its_switch`, `tests/lab/sim/test_same_packets.py::test_a_leafs_loss_on_its_way_down_and_that_of_its_only_uplink`

**How it showed.** On `probers-in-racks.yaml`, 0.1% on all of `leaf2-2`'s ports towards the ToRs was paged as its link with `tor2-1`, and loss on `leaf1-1`'s link to `tor1-1` as the whole leaf.
On `two-probers-each-under-own-leaf.yaml`, with `svc1`'s mirror off, 1% that `spine1` ate on both its links from above was paged as its link with `svc2`, and was not put right in 8 s. The right switch was named each time.

**Cause.** A leaf in a prober's pod has one probed link on that side, so both faults leave the same packets. In the second case the other link's losses could not be placed, since its far end sent no copies.
The proof knew that, and after half a second the alert named the link all the same.

**Fix.** In both cases the alert lists the link and the switch as its causes (`inference/either.py`). The lab's check now takes a link among the causes as named, if it is that switch's only link towards the probers. It already took a switch so.
