# LIFE3: Without IP-in-IP, congestion gives a lasting black hole its all-clear

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** an independent test of alerts on real processes

**How it showed.** A black hole for 10% on a ToR's uplink was paged, and that ToR then became congested. In 7 of 8 cases the alert was resolved 50 to 96 s later, with no new page.

**Cause.** Only partly traced. In the simulator the trial's aim leaves the port. About 15 s after the congestion begins, runs that were lost whole all but vanish from the log for that link, while its probes are still counted.

**Tried.** Letting long runs that were lost whole end the clean spell, in `leads.has_lone_losses`. The spell still grew to 51 s, so that was not kept.
