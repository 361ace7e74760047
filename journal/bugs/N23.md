# N23: Most of what enters a ToR without egress copies is lost, and it is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_tor_with_no_egress_copies_that_drops_most_from_above_has_random_loss_and_not_outages`

**How it showed.** 81% random loss on the way into tor-1-4 of `loud:700005`, also alone.

**Cause.** Chance takes most runs of two whole, and the pattern of outages paid almost nothing for the others at so high a rate. So the
loss was read as outages, only short runs were ordered, and a policer and the hosts explained it as well.

**Fix.** An outage takes part of a run only as it begins or ends, which goes by the rate times one less the rate (`patterns.chances_of`).
That fault is alerted in 3.1 s.
