# REC7: A paged port vanishes from the past once its alert gets graver elsewhere

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_between.py::test_each_port_that_an_alert_named_keeps_its_own_time_in_the_past`

**How it showed.** An independent test of the timeline, on real processes, found it. A port was paged and mended while another kept its ToR's alert open. Once two more had failed, `between` for the first one's seconds knew of no fault.
A span could also be blamed on a port that failed only after it.

**Cause.** The timeline kept the places of an alert's worst claim and of its last, for the alert's whole time. Each later record took the place of the one before.

**Fix.** It keeps every place that the alert has named, each with its own times, and `between` reads only those in its span.

**Cost.** An api node goes through all of an open alert's claims each second. Records that 0.2.0 wrote stay as they are.
