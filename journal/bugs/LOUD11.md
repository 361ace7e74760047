# LOUD11: Loss on the way to hosts that never answer is not paged where copies are interleaved

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_fault_is_paged_in_time_beside[silent hosts and interleaved copies]` for what is left; `tests/lab/sim/test_heavy_loss_still_missed.py::test_loss_on_the_way_to_silent_hosts_is_paged_where_copies_are_interleaved`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `real-gear:61000014`, where every host is behind a firewall, 19% got no alert, and 4% only a warning of 0.017%.

**Cause.** By reading: with no replies, only the numbers of a ToR's copies show a drop, and the analyzer does not trust those where copies of several probes are interleaved. Nearly no loss reached the localizer.

**Left.** Not tried: to compare how many egress copies are missing for probes to hosts with how many are for loopbacks.

**Since details are [measured](../arms.md).** Its test passes since every run's draws moved, which is luck: nothing was done about the miss. [DET3](DET3.md)'s test still shows it. A rate towards such hosts is now told as a least value.

**It has an expected failure again.** Loss of 4% got no alert on seeds 1 to 4, and 19% none on two of them. Without interleaving, 4% paged within 0.6 s on seeds 1 to 6.
