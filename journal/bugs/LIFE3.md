# LIFE3: Without IP-in-IP, congestion gives a lasting black hole its all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_open_faults.py::test_full_queues_neither_hide_a_black_hole_nor_hold_its_alert_open`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A black hole for 10% on a ToR's uplink was paged, and that ToR then became congested. In 7 of 8 cases the alert was resolved 50 to 96 s later, with no new page.

**Cause.** Only partly traced. In the simulator the trial's aim leaves the port. About 15 s after the congestion begins, runs that were lost whole all but vanish from the log for that link, while its probes are still counted.

**Tried.** Letting long runs that were lost whole end the clean spell, in `leads.has_lone_losses`. The spell still grew to 51 s, so that was not kept.

**The cause, traced.** The runs never left the log. A fault's losses were read from the trial's best fit, which was the queue's and held none of them, while all its probes were counted.
The clean spell of a lasting 10% black hole reached 35 s in the simulator. The false all-clear itself did not show there, in 15 runs.

**Fix.** Beside a full queue, long runs that are lost whole at the fault's place are counted from the log, and end the spell. The fault is then followed with long runs, since a queue takes short ones whole too.
The spell now stays under 6 s. It was not run again on real processes.
