# N872: With one prober, a top switch's loss on its way down is put on its link to that prober

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_lone_prober.py::test_a_top_switch_is_listed_beside_its_link_to_the_only_prober`
- **Found by:** cutting down a seed of [N325](N325.md)

**How it showed.** In `beside-loud:8100119` a border ate 13% on its way down, and was paged with `prober-0` as its peer.

**Cause.** Every probe that goes down through that switch has come by that one link, and none leaves a copy.

**No fix is possible.** Loss on that link, at either end, takes just the same probes. To leave the link out would page a sound switch, by itself, for a bad cable or a prober's bad port, which is worse.
A second prober tells them apart.

**What was done.** The page says that the fault is on that link, or anywhere in the switch: see [two-causes.md](../two-causes.md).
