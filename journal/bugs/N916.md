# N916: When the stores' leader is paused, hopsight can be blind for about a second

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_blindness.py::test_the_longest_election_among_the_stores_blinds_nothing`
- **Found by:** the outside check of the promises
- **Known issue:** When the stores' leader hangs, hopsight can read blind for a second or so. No page goes out for that.

**How it showed.** In `python -m audit singles --seed 77002`, at b91dd09, 1.7 and 2.0 s after the pause both api nodes said `no switch is being probed` (P5). The four faults of that moment were alerted within 2 s.

**Cause.** A prober sends only what the ledger has taken, and commits 0.3 s ahead. So it stops during an election, and after 1.5 s without probes the view says so, truly.
In the simulator an election of 1 s does not show it, and one of 1.4 s does.

**An attempt that failed.** A prober that reports but has sent nothing was counted as at work, so that its racks get the 1.5 s of grace of a hand-over. The test still failed, and that was undone.

**What is left.** To commit two seconds ahead. A prober that died would then leave that many more probes with no known outcome. That was not tried.
