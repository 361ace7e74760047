# N228: Sprayed replies that a ToR loses are not pinned on it

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_a_fault_that_no_loopback_can_show_is_alerted_in_time[a ToR without IP-in-IP loses sprayed replies]`
- **Found by:** grouping the misses of [N5](N5.md)
- **Known issue:** Where packets are sprayed, quiet loss of replies at a ToR without IP-in-IP cannot be told from one uplink's, and is not alerted; the ToR reads `partial`.

**How it showed.** In `production:3700016` and `:3700005`, ToRs that lost 0.1% and 0.6% of their hosts' replies waited for `rival` for 19 s or more.

**Cause.** Where a ToR sprays packets, no copy shows which uplink a lost reply took, and it counts as a run of one. So a full queue, or one bad link,
explains it as well. Only loopbacks can tell, and they neither enter by a host's port nor visit a ToR without IP-in-IP.

**No probe can tell in time, unless the ToR copies what leaves by its uplinks.** It has three, sprays at random, and ends no IP-in-IP. In A it loses 0.1% of
its replies. In B it is sound, and one leaf eats 0.3% of those that enter from it. In both, 0.1% of the replies are last copied as they enter the ToR, and no
probe can choose its uplink. All that differs is that in B one leaf gets 0.2% less than a third of the rest. Four standard deviations of that take 8 million replies,
from one rack. A must page the ToR, and B must name the link. The ToR reads `partial`. If one uplink takes everything, the shares do tell: [N354](N354.md).
