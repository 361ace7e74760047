# WIRE3: Near a prober's own switches, an alert may name a link for a whole switch, or the reverse

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Known issue:** Where probers are under different switches, a fault of a whole switch may be put on its one link towards them that is probed or mirrored; and a fault of that link may name the whole switch.

**How it showed.** On `probers-in-racks.yaml`, 0.1% on all of `leaf2-2`'s ports towards the ToRs was paged as its link with `tor2-1`, and loss on `leaf1-1`'s link to `tor1-1` as the whole leaf.
On `two-probers-each-under-own-leaf.yaml`, with `svc1`'s mirror off, 1% that `spine1` ate on both its links from above was paged as its link with `svc2`, and was not put right in 8 s. The right switch was named each time.

**Cause.** A leaf in a prober's pod has one probed link on that side, so both faults leave the same packets. For the second case it was not traced; where both probers link to both switches, the same page is put right within those 8 s.

**What a fix needs.** An alert that says both, as `inference/either.py` does for a top switch's link to the only prober.
