# N25: A switch's loss is put on one link if its other neighbour on that side has no mirror

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_simulation.py::test_no_alert_rests_on_old_clues_or_on_one_burst[fault-long-over]`
- **Known issue:** Beside a switch that has no mirror, an alert may name one link though the other links on that side lose too.

**How it showed.** A spine eats 5% of what comes from its two borders. The alert comes in time, and names the link to border-0.

**Cause.** It is not [M8](M8.md), as had been supposed. border-1 has no mirror, so what is lost by way of it was last copied by nobody and may
not count against the spine. The named link does lose; the alert says too little. No fix was tried.
