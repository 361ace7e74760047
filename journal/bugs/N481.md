# N481: A ToR without egress copies is not alerted while one of its two uplinks is shut

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_two_causes_or_one.py::test_a_tor_without_egress_copies_is_named_for_its_loss_while_one_of_two_uplinks_is_shut`
- **Found by:** a tester of the localizer, on real processes

**How it showed.** On real processes, two such ToRs that lost 1% were not paged in 32 s; with nothing shut they were in 0.8 s. Some got an alert for their last link.

**Cause.** Every loopback that it lost could have been lost on its last uplink, and every probe for a host by that host. So no loss was surely its own.

**Fix.** Two causes would hardly lose just the same share. The link's losses now count against the whole ToR if its leaf is clear on its other links,
and prompt hosts seem to lose as much, within half, from amid their runs (`inference/last_uplink.py`). It is paged in 0.4 to 1.1 s. Both cases failed without the fix.

**Cost.** If that link is bad, and the hosts drop just as much at random, the ToR is paged without the link being named. Outages and black holes are not covered.
