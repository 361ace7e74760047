# OUT22: At three probes a second for each NIC, 5% loss at a leaf can take over 10 s

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_five_percent_at_a_leaf_is_paged_in_time_with_three_probes_a_second_for_each_nic`

**How it shows.** The drill `three-a-second`, seed 9987, at `91ab07e6`, on two cores. A leaf lost 5% from second 8, and was paged after 10.6 s, on 51 losses in 1,084 probes.
[An earlier run](../results.md) took 10.4 s.

**Cause.** About 200 marked probes a second cross the leaf. A full queue there stays a rival until 35 to 50 of them have been lost. In the simulator, 13 of 14 seeds took 4.2 to 9.2 s, and one got no page in 12 s.
