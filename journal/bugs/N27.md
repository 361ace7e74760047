# N27: Without IP-in-IP, a leaf that cuts off its whole pod is not alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_pods_only_leaf_that_drops_all_going_down_is_named_without_ip_in_ip`
- **Known issue:** A leaf that drops everything for all of its racks may not be alerted if they have no other leaf: it looks as if all its ToRs had died.

**How it showed.** No switch ends IP-in-IP, and a pod's only leaf drops all that goes down. No marked loss was logged.

**No probe can tell, unless the leaf makes egress copies.** In A the leaf drops all that goes down. In B it is sound, and all of its ToRs die
together, as when they share their power. In both, every packet for that pod is copied as it enters the leaf and never again, and nothing comes up.
A must page the leaf, and B must not. The leaf stops reading healthy within 5 s. With IP-in-IP the same holds. The margin once let B through; see [N700](N700.md) and [N701](N701.md).

`tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times.

**Left to do.** With egress copies at the leaf the two differ, but a probe to a silent host is still evidence against no leaf. The lab's leaves make none.

**Also seen.** If that pod is one prober's whole share, it hears no reply, takes itself for cut off, and leaves about a seventh of those probes undecided.
Its few probes to other racks are sent only while it is deaf, and would have to go on, closer together than its send window.
