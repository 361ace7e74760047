# COR1: A dead prober gets the alert for a top switch's link to it resolved

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_untested_parts.py::test_the_alert_for_a_link_to_a_prober_stays_open_when_that_prober_dies`

**How it showed.** In an independent test on real processes, two borders lost probes on their links to one prober, and were paged. That prober was killed, and 31 s later both alerts were resolved.

**Cause.** No fault is fitted to a prober's link, so the fault stood for the border's whole side. The other prober's probes cross that side, and counted as clean.

**Fix.** If nine in ten of a fault's losses are on one prober's link, its aim keeps that port, and so does the alert's signature. Nothing counts as clean while that prober does not report.

**Cost.** Such an alert stays open after a repair until its prober is back. For a change of topology, see [NET1](NET1.md).
