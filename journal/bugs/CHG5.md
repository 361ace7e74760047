# CHG5: While the topology keeps changing under policers, an alert can be late

- **State:** open
- **Kind:** late or missed
- **Test:** none yet
- **Known issue:** While the topology keeps changing under policed mirrors and hosts, an alert can be late, and more switches read `partial`.

**How it showed.** A simulation of `drills/tight-limits.yaml` with `topology_churn: {host_every: 2, switch_every: 30}` paged one fault after 11.4 s, and 7% of the sound switches
were not `healthy`. Without the changes it passes, with 8.3 s at worst. That is one seed, and takes too long for a test.

**Cause.** Not traced. A successor hears only of probes that already keep under the policers' limits, so it may have to learn those again after it takes over.

**Not tried.** Handing a decider's learnt limits to its successor.
