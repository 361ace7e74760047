# OFF1: A ToR whose hosts were all off was paged while its prober was dead

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_rack_off_in_a_failover.py`. It shows the wrong finding on which such a page rests, but not the page, which came only at full size
- **Found by:** [the audit at 12,000 switches](../full-size-audit.md), `larkfield --seed 85811` at `20a21220`

**How it showed.** Every host of a rack had been off for 19 s. A prober was killed and an analyzer paused, and 2.6 s later the rack's sound ToR was paged: "14 of 14 lost", all last seen just above it. The alert stood for 48 s.

**Likely cause.** [N122](N122.md)'s rule finds a ToR that eats everything for its hosts: probes end just above it for 1.5 s, none gets to it, and its mirror copies loopbacks.
Any round's probes could end above it, but only the census told of those that got there. So while the census had no prober, the few follow-up probes that lacked the ToR's copy seemed to be all of them.

**Fix.** The census's own probes must have ended above the ToR for at least half of that time.

**What is left.** The cause is inferred: that run's copies were not kept, and the record does not say which prober had the rack. In about 130 simulations the rule took the sound ToR for such a one four times, all on one seed, but the census came back before a page.
