# N5: One due fault in seven never gets its alert on a simulated working day

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_the_promised_loss_is_alerted_in_time` shows one cause
- **Known issue:** Among many faults and routine events, about one fault in seven never gets the alert that it is due.

**How it showed.** 73 of 481 due faults in `production:3700000-3700027`, in 24 of the 28 runs, on ee956b2.

**Cause.** They have not been grouped by cause. [L15](L15.md), [N121](N121.md) and [X6](X6.md) are known ones.
