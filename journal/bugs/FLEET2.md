# FLEET2: A bare rail that drops before it copies is not always told from its prober

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabrics.py::test_a_rail_that_drops_probes_for_its_hosts_before_it_copies_them_is_told_from_its_prober`
- **Found by:** the campaign `back-ends`

**How it showed.** A rail with no spines dropped probes for its hosts together with their copies, and spared loopbacks. With two probers it was never paged, and read `partial`.

**Cause.** One prober sends all of a rack's routed probes, and no switch above copies them. A firewall on that prober would leave the same copies, so losses on one prober's link never counted against a whole switch.

**Fix.** The trial sends routed probes to the other rails too. The losses count once those from the same prober are spared, and so are loopbacks on the same link.

**What is left.** A prober that has only that rack has no such control, and another prober would have to send some of its probes. Loss in bursts is not placed either (`back-ends`, seed 83700102).
