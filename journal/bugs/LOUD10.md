# LOUD10: Outages on a ToR's way to its hosts are not paged while those drop half

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_outages_on_the_way_to_hosts_that_drop_half_are_paged`
- **Found by:** a sweep of simulated campaigns

**How it showed.** 2.5% in outages of 5 ms, with the copies, at a ToR with ERSPAN I and no egress copies: `production:61000038`.

**Cause.** The hosts' own losses fit a fault on the way down best, so that stays the lead, and nothing can prove it. The trial goes on sending long runs, of which few meet an outage.

**An attempt that failed.** To fit a second fault to the losses that the hosts could not have had. That seed was then paged after 3.8 s, with a rate of 1%. Two small scenarios, at 2.5% and 5%, were not paged in time. Since it gives every stalled rack a second chance to be paged, it was not kept.
