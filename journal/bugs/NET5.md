# NET5: Loss of east-west traffic at one port is taken for a full queue

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_loss_of_east_west_traffic_at_one_port_is_not_taken_for_a_full_queue`
- **Found by:** an independent test on real processes

**How it showed.** A leaf lost 10% of the east-west traffic that left by one port. In five runs of seven on real processes the page was late, or had not come after 20 s.

**Cause.** A port's probes are not counted by way, and half of this one's came from above and were spared. So it seemed to lose under 5%, while each run that it hit lost 10%. That is how a full queue loses.

**Fix.** Where nearly all of a port's losses turned across the switch, its count is cut to that way's share of the side. In the simulator, pods of 3 and 8 racks get their pages after 0.8 and 2.2 s, with rates of 8.3% and 8.6%.

**Left.** This acts only once the port seems to lose over 1%. Quieter loss of this shape was not tried.
