# A1: One slow reply stops a prober finding losses for good, and the switch reads healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_after_a_stall.py::test_the_fault_is_alerted_in_time`, `tests/prober/test_patience.py::test_one_very_slow_reply_is_forgotten_though_slightly_slow_ones_keep_coming`, `tests/prober/test_patience.py::test_probes_whose_loss_would_not_be_noticed_are_not_reported_as_watched`

**How it showed.** A rack's hosts took up to 20 ms to answer, and stalled once for 1 s. Six seconds later its ToR dropped 0.2%. It
was never alerted, and read `healthy` throughout, in 2 of 2 seeds.

**Cause.** `flight._match_replies` remembered the slowest reply for as long as any overdue one came each second. `losses._settle`
then wanted to wait longer than its limit of 1.3 s, and dropped every loss. The probes still counted towards `healthy`.

**Fix.** A very slow reply is forgotten within two seconds, and no probe counts as watched while its loss would go unnoticed.
(Commit 601e49d.)
