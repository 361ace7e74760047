# CHG2: Analyzers do not follow a minority of the probers, even if no other runs

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/topology/test_two_topologies.py::test_an_analyzer_with_no_prober_follows_those_on_another_topology[half]`
- **Known issue:** If half of the probers or fewer come back with a topology file that no analyzer has, and no other prober runs, nothing is watched until the analyzers have it. So too if they come back with an older file.

**Cause.** Analyzers that start before their own probers would join a stray one, and strand the rest. So they follow only over half. It pages as `HopsightBlind`, and does not arise with `topology apply`.

**Not tried.** Following any prober after a long wait, and then leaving it again for a larger group.
