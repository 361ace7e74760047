# CHG7: An update gave a quiet fault nine times its rate, just after its prober had died

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_undercount.py::test_losses_that_are_told_late_and_by_themselves_are_no_sudden_rise`

**How it showed.** `drills/larkfield-changing.yaml` without its `topology_churn`, seed 9928, at `204deadb`, on real processes. `tor-7-8` lost 0.1% on the way down, with its copies, from second 14.
Its prober was killed at 20, and at 26.1 an update said 0.94%. Five other runs of that commit, with the same faults, did not show it.

**Cause.** In a large fleet, `inference/undercount.py` multiplied a rate by a factor for the likeliest onset, with no upper bound. Losses that are told late come with no probes, and passed for a sudden rise.
On the bench that gave a factor of 66. The run's record was not kept, so that this was its cause is likely but not proved.

**Fix.** The onset moves only the interval's upper end, and a late loss is dated by its sending.
