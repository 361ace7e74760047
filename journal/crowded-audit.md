# Why the audit's faults were late

The localizer's full core was one cause of several. Each was found by recording every trial's state twice a second, on real processes
and in the simulator, where computing is free.

| cause | what was done |
| --- | --- |
| Choosing the next cause in `explain.grow` scanned all 2,400 at each turn, and 96% of the time went on suspects that kept under three losses | a heap, a bound that ends hopeless fits, and fewer weighings of such suspects |
| One pod's policers or dead leaf filled all 11 places for new suspects | each area has places, and a claim on probes, of its own |
| A rack's run of losses counted as noise at every border, 10 to 25 times background | in a large fleet it mostly does not |
| A mirror's limit of 20,000 was learned as 5,000, and with two trials anywhere could not grow | it is measured as it is met, and a trial that is alone at a policer may use all its room |
| A rise to `critical` that lost to an acknowledgement was never tried again | the proof is kept |
| With two localizers gone the third began from nothing, and a standby forgot alerts' clean spells | three hear the evidence, and the spell is kept |

More suspects are now tried, which showed two holes in the check before an alert: a leaf above ToRs that police IP-in-IP, and the borders when
the one live prober loses probes. Both are now refused.

| `make audit` on 8 cores, one run each | checks broken | in time, late, never | false alerts | the localizer's core, median |
| --- | --- | --- | --- | --- |
| before, seed 937144 | 12 | 22, 12, 18 | 1 | |
| the same, with its trials recorded | 12 | 19, 12, 21 | 1 | 84% |
| after, seed 937144 | 6 | 35, 11, 6 | 0 | 44% |
| after, seed 24778 | 5 | 30, 13, 13 | 0 | 36% |
| after, seed 32106 | 6 | 31, 13, 9 | 0 | 43% |

**The audit still fails.** On 8 cores the lab carries about a third of the probers' pace, so nothing reads healthy. It was not run on more.
In the simulator, five stretches of seed 937144 gave 47 of 55 in time, with a median of 60% healthy. Five of the eight were beside a prober
that lost 0.2%, two were in pods with policers, and one was a dead ToR that was taken for its own policer.
