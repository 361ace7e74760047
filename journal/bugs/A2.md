# A2: Probes that were only delayed raise a critical alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_deep_queues.py::test_probes_that_were_only_delayed_raise_no_alert`

**How it showed.** A queue that held packets for 50 to 100 ms paged for 2.4% loss, in 7 of 9 simulated runs.

**Cause.** The first look comes some tens of milliseconds after a round, and took a missing reply as surely lost.

**Fix.** A first look waits as long as loopbacks have lately been queued, up to 0.3 s. Queues of 100 ms and of 250 ms, on one ToR's uplinks and
another's host ports at once, then raised no alert in one run each. Longer queues have not been tried.
