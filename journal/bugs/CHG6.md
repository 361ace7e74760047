# CHG6: At 12,000 switches on one machine, constant changes of topology make the probers shed

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/cluster/test_versions.py`, `tests/lab/sim/test_changing_topology.py::test_racks_that_go_back_to_a_restarted_prober_stay_observed[three cells]`

**How it showed.** In `drills/larkfield-changing.yaml` only 36 and 55% of the untouched switches stayed healthy, on a machine whose host was short of cores; [cost-of-a-change.md](../cost-of-a-change.md#at-12000-switches) has the runs.

**Cause.** Every node made all its tables anew for each version, all at the same moment, and each prober then stood still for up to 170 ms. And with several cells, racks that changed probers read `unobserved` for a moment.

**Fix.** Nodes keep what a change leaves alone, and prepare in turn. Three runs had 99.9% healthy, as without changes, where the code before had 91 to 99%: [changes-at-size.md](../changes-at-size.md).
