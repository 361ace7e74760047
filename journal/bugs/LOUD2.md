# LOUD2: Outages at a ToR are taken for its policer of IP-in-IP and its hosts

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_outages_at_a_tor_are_not_taken_for_its_policer_and_its_hosts`
- **Found by:** a sweep of simulated campaigns

**How it showed.** ToRs without egress copies lost 1%, 17% and 27% in short outages and got no page: `production:61000006`, `:61000032`, `loud:61000014`. In `production:61000038`, 40% took 10 s.

**Cause.** A policer could have taken each loopback, and the hosts each routed probe. Those two cost about as much to suppose as one fault. Only runs of loopbacks tell them apart, and a weighing counts 40 losses of all kinds, so the margin stayed under 7 where it needs 8.

**Fix.** `inference/outages.py` rules the policer out directly, from the last 10 s: next to no run was cut short, and routed runs were lost at least half as often as loopbacks. The fault is then weighed without that rival.
At four sound ToRs of `production:61000006`, policers cut one run for every 1.3 to 3 that they took whole. The faulty ToR of `loud:61000014` cut 7 and took 265. The test's three faults are paged after 2.9 to 4.5 s.
