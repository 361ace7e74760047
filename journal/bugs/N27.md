# N27: Without IP-in-IP, a leaf that cuts off its whole pod is not alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_pods_only_leaf_that_drops_all_going_down_is_named_without_ip_in_ip`

**How it showed.** No switch ends IP-in-IP, and a pod's only leaf drops all that goes down. No marked loss was logged.

**No probe can tell, unless the leaf makes egress copies.** In A the leaf drops all that goes down. In B it is sound, and all of its ToRs die
together, as when they share their power. In both, every packet for that pod is copied as it enters the leaf and never again, and nothing comes up.
A must page the leaf, and B must not. The leaf stops reading healthy within 5 s. With IP-in-IP the same holds. The margin once let B through; see [N700](N700.md) and [N701](N701.md).

`tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times.

**Also seen.** If that pod is one prober's whole share, it hears no reply, takes itself for cut off, and leaves about a seventh of those probes undecided.
Its few probes to other racks are sent only while it is deaf, and would have to go on, closer together than its send window.

**Fix.** One page lists the leaf and its ToRs: see [two-causes.md](../two-causes.md). It waits 6 s for late replies, and came after 9.4 s.
