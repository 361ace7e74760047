# FAB9: At a headroom of 1, a server's port that drops all large packets is not paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_a_servers_port_that_drops_all_large_packets_is_paged_at_a_headroom_of_1`

**How it showed.** On real processes there was no page and no notice, and the ToR read healthy. The simulator gives no page either, for a port that drops all of 1,000 bytes or more.

**Cause.** `prober/losses.py` counts a host's loss only with replies on both sides of it.

**Later.** Such a NIC now gets small probes too (`prober/escorts.py`), and the page comes in 2.6 s. The cost at full size was not measured.
