# FAB11: One spine's port that drops full-size packets pages the whole sound border

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_full_size_packets.py::test_loss_of_only_full_size_packets_is_paged_in_time[all on one link]`

**How it showed.** In an independent test on real processes, a spine's port with an MTU of 1,496 dropped all larger packets from one border, with their copies. The border was paged as a whole.

**Cause.** As in [FAB10](FAB10.md), no copy showed the next hop, and loopbacks passed every link.

**Fix.** A link that still carries replies and no full-size probe, while its share of those vanishes, is taken for their way. It is paged in about a second.

**Left.** At 30% such a link is not paged. Both ends read `partial`, and so do the other spines.
