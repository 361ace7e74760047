# LOUD12: Long outages are not paged at a ToR without IP-in-IP that copies before it drops

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_long_outages_are_paged_at_a_tor_without_ip_in_ip_that_copies_before_it_drops`
- **Found by:** a sweep of simulated campaigns

**How it showed.** 17% in outages of 20 ms, as packets leave in any direction: `real-gear/large-fleet:63300102`.

**Cause.** An outage takes a probe on its way to the host, after its egress copy, which looks like the host's own loss. A reply meets an outage only if that began in the moment between.

**Left.** Hosts that stall together would give nearly the same packets. No mend was tried.
