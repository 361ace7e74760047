# FAB10: A spine that drops every full-size packet is never paged, and reads healthy

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_full_size_packets.py`

**How it showed.** In an independent test on real processes, a spine with an MTU of 1,496 dropped all larger packets with their copies. It had no page and no notice.

**Cause.** A loopback has shed 20 bytes by the time that it gets to a spine. So those passed, cleared the spine and earned it `healthy`. The probes to hosts died, but no copy showed their next hop.

**Fix.**

- A switch that copies small probes and no full-size one, while its share of those vanishes, is taken for their next hop (`evidence/full_size.py`). Until one is, or a known fault explains them, none that could come next is healthy.
- A fault may take only probes to hosts, once many loopbacks are shown to be spared (`inference/full_size.py`). It is then probed and followed with those.

In the simulator such a spine is paged after 2 to 4 s, for loss of 0.2% to 100%.

**Left.** At 0.1% the page can be late, and the spine healthy until then: no probe to a host can be aimed at a spine. With hundreds of spines that will hold for higher rates too; it was not measured.
A border that drops them with their copies reads `partial`, and is not paged. Nor is a switch with bundles supposed to have such a fault. For one link, see [FAB11](FAB11.md).

**Later.** A spine that loses 0.1% of them no longer reads healthy (`coverage/uneven_twins.py`). Its page is still late.

**`healthy` no longer claims these packets** ([B-V2](B-V2.md)). With 0.1% of them lost at a border or a spine, on four new seeds each, neither read healthy once it was overdue. The spine was paged late or never in three.
