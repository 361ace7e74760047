# SCALE2: Beside a late prober, a ToR whose outages eat their copies is paged late or never

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/analyzer/test_evidence.py::test_runs_that_a_busy_prober_really_sent_within_a_moment_show_that_the_mirror_worked`, `tests/cluster/test_priority.py::test_a_sending_thread_takes_short_turns_and_no_other_thread_changes`

**How it showed.** On a full machine, a ToR with outages of 2 ms on its way down lost over a thousand marked probes, with margins of up to 52, and was never paged.

**Cause.** Such runs could be a dark mirror above silent hosts, so three must have a copied run on both sides within 2 ms. That was judged by when the runs were planned.
A prober that is catching up sends several steps in 2 ms, so an outage took the planned neighbours too. The other way to such a page, by copied loopbacks, fails on a full machine, where 1% of all runs seem cut short.

**Fix.** From a busy prober, runs that really left within 2 ms count too. Its sending thread no longer waits for the main one. Then 46 of 46 such faults were paged in time: see [the runs](../full-machine.md#outages-that-take-their-copies).
