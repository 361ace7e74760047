# N872: With one prober, a top switch's loss on its way down is put on its link to that prober

- **State:** open
- **Kind:** wrong answer
- **Test:** expected to fail: `tests/lab/sim/test_lone_prober.py::test_a_top_switchs_loss_on_its_way_down_is_not_put_on_its_link_to_the_only_prober`
- **Found by:** cutting down a seed of [N325](N325.md)
- **Known issue:** With only one prober, what a top switch drops on its way down, with its copies, is alerted on its link to that prober. Suspect the whole switch too, or run a second prober.

**How it showed.** In `beside-loud:8100119` a border ate 13% on its way down, and was paged with `prober-0` as its peer.

**Cause.** Every probe that goes down through that switch has come by that one link, and none leaves a copy.

**No fix is possible.** Loss on that link, at either end, takes just the same probes. To leave the link out would page a sound switch, by itself, for a bad cable or a prober's bad port, which is worse.
A second prober tells them apart.
