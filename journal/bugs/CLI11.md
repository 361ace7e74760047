# CLI11: A bad uplink is not named beside quieter loss on its whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_the_whole_switchs_part_has_its_own_rate_beside_a_bad_uplink`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A ToR lost 1% towards its hosts, and one uplink 30%. In either order, the alert ended up as 27% on the whole switch, with no `parts`.

**Cause.** The link was proved, and then set aside so that the quieter fault could be weighed. What is set aside was never listed.

**Fix.** That link is a part too, by its last proof (`parts.py`). The test shows both orders in the simulator; the case was not run again on real processes.

**What is left.** The whole switch's part still gives the link's rate, as the runbook says, so that a reader of the event's own fields does not see a dead link as mild.

**Since details are [measured](../arms.md).** The whole switch's table leaves out the bad link, with its probes and its losses, so each part has its own rate.
