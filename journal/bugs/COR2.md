# COR2: A sound ToR is paged for what its leaves drop in their maintenance

- **State:** fixed, with [BRS3](BRS3.md)
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_held_for_maintenance.py::test_a_tor_is_not_paged_for_what_all_its_leaves_drop_in_their_maintenance`

**How it showed.** In an independent test on real processes, both leaves of a pod were in maintenance and dropped 2% of one ToR's packets. The ToR got a critical page within a second. So it did with one such leaf, and its other uplink shut.

**Cause.** Maintenance at the far end held back only a proof of one link. Loss on every link of a side is proved as the whole switch's.

**Fix.** A whole switch's page also waits while every link in use, on the side where the copies end, leads to a switch in maintenance (`localizer/alerts/far_ends.py`).

**Cost.** A ToR's own loss there gives the same packets, so it too is paged only when one of those leaves is back. The ToR is not healthy meanwhile.
