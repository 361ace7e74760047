# LIFE4: A ToR's congestion hides 1% loss on its uplink

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_fault_is_paged_in_time_beside[its ToR's congestion]` for what is left; `tests/lab/sim/test_heavy_loss_still_missed.py::test_one_percent_on_the_uplink_of_a_congested_tor_is_paged`

**How it showed.** In an independent test of alerts' whole lives, on real processes, a ToR with 2% congestion both ways got its warning. Then one uplink lost 1%, and no page came in 50 s, six times of six. Without congestion it took under 2 s.

**Cause.** Only partly traced. [W3](W3.md) keeps loopbacks going through a ToR whose queues to its hosts are full, but not if those on its way up are. And `leads.second_fault` looks for a second fault only beside a port's or a chip's.

**Fix.** None yet. Sending loopbacks through every congested ToR changed nothing: none of four seeds was paged, as before. The losses that no queue explains probably have to be weighed apart.

**Its test now passes by luck.** That seed is paged after 2.9 s, and one unused seed was not paged at all, so the bug stays open.
The pass showed another fault, which is mended: the page kept the place of the congestion warning that it replaced, and so did not name the link.

**It has an expected failure again.** An uplink that loses 0.2% was paged on none of seeds 1 to 4, and within 1.1 s on seeds 1 to 6 without the congestion. At 1%, seven runs of ten had no page.
