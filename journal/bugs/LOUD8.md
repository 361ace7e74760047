# LOUD8: A dead spine is not paged where packets are sprayed, or large probes leave no copies

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_a_dead_spine_is_paged_where_packets_are_sprayed_and_no_switch_ends_ip_in_ip`, `::test_a_dead_spine_is_not_held_up_by_a_fault_on_each_of_its_two_uplinks_as_a_rival`
- **Found by:** a sweep of simulated campaigns

**How it showed.** `real-gear:63300002` and `:63300003` got no page.

**Cause.** In the first no switch ends IP-in-IP, and sprayed runs are not counted at the spines, so all of them seemed to have stopped long before.
In the second, large loopbacks left no copy at the border either. The spine may not claim such a loss, but a fault on the link to it may, so two such faults fitted better.

**Fix.** Where none of a spine's twins is counted, the time of their copies stands in (`evidence/gaps.py`). A switch that shows no sign of life is weighed by its way in, without the losses that it and its links fit alike (`inference/dead_twin.py`).

**An attempt that failed.** The first mend at first acted everywhere. In `real-gear:63300002`, where large probes also leave no copies, it got a sound border paged: once the small probes were put on the spine, the large ones seemed eaten at the top. It now holds back while large probes vanish without any copy.

**Left.** With all three together, spraying, no IP-in-IP and no copies of large probes, a dead spine is still not paged.

**A second attempt that failed.** To count the large probes that leave no copy as lost anywhere, while small ones vanish beside a silent spine ([the patch](../patches/uncopied-beside-a-dead-spine.patch)). With prompt copies three runs of three were paged after 3.2 to 3.6 s, but in one a sound leaf was paged first, for its link. With late copies none of three was paged.
