# SIX1: Among many faults, a shut link was paged, and a spine's chip was warned of for its leaf's loss

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_weaker_statements.py::test_a_shut_link_is_not_paged_beside_a_spine_whose_heavy_loss_goes_with_size`; none for the warning
- **Found by:** the first 11 seeds of the campaigns `dual-stack` and `ipv6`, at `a7ac82e7`
- **Known issue:** Among many faults, a spine's chip once had a warning for its leaf's loss.

Neither case shows anything of a family, but neither was run in IPv4.

**`dual-stack:83800005`.** The link from border-3 to spine-0-1 is shut, and is paged at 15.3 s for 2.1%. The losses listed are loopbacks of all four classes.
The link reads as dead and not as shut, so some routed probes seemed to die on it. A likely source is spine-1-0, which drops 92% of large packets with their copies, while one prober is paused.

**`ipv6:83800003`.** leaf-2-1 drops 0.1% of what comes down, with its copies. At 6.1 s chip 2 of spine-1-0 gets a warning. That chip has only the link to that leaf, and a shut link to a border.
The losses that were read are nearly all loopbacks bound for that leaf.

**At `1950147c`** both runs were replayed whole, and neither has a false alert. Nothing was mended for them, and the draws have moved since, so this may be luck and the bug stays open.
Each still fails for a late page. In the first, bursts of 0.1% of IPv4 at leaf-0-0 took 12.1 s. In the second, loss of 1,400-byte packets up from tor-2-0 met no probe and was never paged: compare [B-V2](B-V2.md).

**The shut link is mended.** Cut down to four events in IPv4, it was paged in 2 runs of 6. The spine's fault goes with size, so its proved rate swung between 88% and 5% with the probes that had last been sent.
Below 15% it explained none of the routed probes that died at the border, and those were put on the shut link. A shut link now stays shut while a fault beside it goes on that has once taken over a quarter.
So a link that comes back dead there waits until that fault ends, as it already did while the rate read high.

**The warning** did not show in 6 runs that were cut down in the same way, and its cause is unknown.
