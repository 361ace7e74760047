# WIRE7: Loss on only the ports of hosts above the racks gets a notice and no page

- **State:** open
- **Kind:** late or missed
- **Test:** expected to fail: `tests/lab/sim/test_fabric_files.py::test_loss_at_the_port_of_a_server_beside_a_prober_is_paged`
- **Known issue:** Loss on only the ports of hosts above the racks, such as the servers on a prober's own ToR, gets a `last_hop_loss` notice and no page. That switch reads `partial`.

**Cause.** Those hosts get only unmarked probes, so no copy tells the switch from the host. The localizer takes every port on a switch's lower side for a link unless the switch is a ToR.

**What a fix needs.** Marked probes for those hosts, and a third side for their ports in `topology/graph.py`.
