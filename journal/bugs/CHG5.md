# CHG5: While the topology keeps changing under policers, an alert can be late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_caps.py::test_hosts_limits_outlast_a_change_of_controls_or_topology`, and the one below

**How it showed.** A simulation of `drills/tight-limits.yaml` with `topology_churn: {host_every: 2, switch_every: 30}` paged one fault after 11.4 s. On two seeds 93.1 and 93.4% of the untouched sound switches
were `healthy`, against 96.2 and 97.1% without the changes.

**Two causes, both fixed.**

- At each change a prober forgot the limits of the racks whose hosts police, until its next baseline round, and its follow-up overran them. So it did at a change of the controls.
  `tests/prober/test_caps.py::test_hosts_limits_outlast_a_change_of_controls_or_topology`
- A successor hears only of probes that already keep under the limits. It now inherits them as it takes over, and when each was last seen to drop.
  `tests/lab/sim/test_changing_topology.py::test_a_successor_knows_a_policer_that_it_never_met_and_its_forerunner_is_freed_with_no_collection`

Together they gave 95.1 and 95.6% on those seeds; they were not measured apart. Then, after a change to how limits are learnt, on six new seeds:

| | healthy | of 36 faults: late; never | the fault at `tor-3-4`, in seconds |
| --- | --- | --- | --- |
| no changes | 96.7% | 3; 0 | 10.2, 4.8, 8.5, 6.1, 5.2, 10.6 |
| changes | 96.4% | 2; 1 | 9.3, 8.2, 7.9, 11.7, never, 11.0 |

**What is left.** That fault was also missed on one of the first two seeds, where without changes it took 21 s of its 22. In the miss that was traced, one decider had it throughout and knew the limits. It waited for a rival to be ruled out,
and then two newer faults took nearly all of the mirrors' room. That is [L15](L15.md). Eight seeds did not show whether the changes make it likelier, so twelve new ones were run both ways (9915 to 9926, at `58600679`):

| | of 72 faults: late; never | median |
| --- | --- | --- |
| no changes | 4; 1 | 3.8 s |
| changes | 3; 1 | 3.6 s |

They do not, as far as so many faults can show.
