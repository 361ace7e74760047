# Constant changes at 12,000 switches

A node keeps the names and the cells' tables that a change leaves alone, and numbers its ports in compiled passes. A large fleet's nodes prepare a version in turn.
A changed host now costs a node 0.1 s of CPU where it cost 0.4 to 0.7 s, and a fleet that changes every 2 s takes a version every 13 s.
That cost is still a few passes over the fleet, not one by the size of the change: numbers are positions, so one host moves all that follow it.

**The problem** was [CHG6](bugs/CHG6.md): with a change every 2 s the probers shed, and half of the switches read `partial`. Nobody had profiled it.
The question for a machine of 32 cores to itself was where the time goes, by thread and by second.

## What the profile showed

- **The mean was not the trouble; the peak was.** Twenty-six nodes began to prepare in the same 50 ms, and took 5 to 7 cores more for 2 s, ahead of the probers and the lab.
- **A prober stood still for 30 to 170 ms as it changed,** where the benchmark had said 24. It cleared and copied tables for every port, on pages that it had never touched, and three parts each walked all links.
- **Most readings that were not healthy had nothing to do with changes.** Whenever a prober died or came back, 200 to 3,000 switches read `unobserved` once. The rule that covers a rack's handover asked that
  every stand-in be probed and every prober have racks in the cell, so with several cells it never applied.
- **A prober that came back made all others fetch its version at once,** and being the first it chose another straight away. That was just when racks changed hands.
- All cells' deciders turned 40 s old together, and got their successors in the same second.

We had expected the successors to be the main cost. They add about half a core.

## What each node pays

`benchmarks/changing_topology.py`, in ms of CPU on one core of a busy machine, one run each:

| | a host: before; now | a ToR: before; now | by what |
| --- | --- | --- | --- |
| every node: decoding, and the fingerprint | 121; 35 | 118; 33 | names are taken from the last version's lists, and hashed as they were stored |
| every node: its ports and cells | 98; 38 | 111; 30 | each node takes the next port of its neighbours, so nothing is sorted |
| prober: its tables | 161; 27 | 177; 76 | stand-ins are kept if only hosts differ; ports and NICs are matched by guessing the next |
| prober, between two slices | 65; 18 | 63; 16 | no walk over the links; untouched pages; only the ports that a late loopback crossed |
| analyzer: its tables | 460; 46 | 431; 197 | untouched cells are kept, and no names are looked up |
| localizer: the changed cell's tables | 150; 68 | 177; 61 | the matching |
| api node: small step and difference | 203; 95 | 176; 97 | the ports |
| api node's helper: reading and comparing 16 MB | 955; 700 | 923; 815 | nothing: this is noise |
| lab: writing the file | 466; 164 | 375; 169 | it edits only the touched switches |

On real interfaces a prober also worked out, between two slices, which hosts lie below each uplink. That is now prepared with the rest. It was found by reading, and not timed.

## Each step, in the drill

`drills/larkfield-changing.yaml` on 32 cores of an AMD EPYC, one run each, seeds 9910 to 9914. No run had a false alert. Localizers' and analyzers' helper threads take 1.35 cores with no changes.

| | versions | those threads' cores | fewest probes in 50 ms | in 10 s, of 146 | mean; p99 | healthy |
| --- | --- | --- | --- | --- | --- | --- |
| before, no changes | | 1.35 | 60% | 146 | 1.81 s; 4.1 s | 99.58% |
| before, under a profiler | 12 | 2.47 | 13% | 146 | 2.09 s; 5.1 s | 99.13% |
| cheaper tables alone, the probers under a profiler | 17 | 2.09 | 23% | 146 | 1.97 s; 3.5 s | 99.73% |
| and turns, a shorter pause, quicker translation | 8 | 1.72 | 46% | 146 | 1.98 s; 4.0 s | 99.45% |
| and turns for a returning prober; successors spread | 7 | 1.68 | 41% | 146 | 1.89 s; 3.9 s | 99.48% |
| **and the handover's rule** | 5 | 1.56 | 61% | 146 | 1.93 s; 4.1 s | **99.91%** |
| the same with no changes, twice | | 1.41, 1.34 | 45%, 75% | 146, 146 | 1.83 s, 1.86 s; 3.5 s, 3.8 s | 99.89%, 99.88% |

A mean is known to about 0.05 s. **This machine had ten cores to spare, and did not show CHG6 even before.** So the fourth row's code also ran on 20 of its cores, which were full:
99.68% healthy and a mean of 2.20 s, against 99.79% and 2.01 s with no changes. One fault took 10.9 s there, and failed the drill. It began as its rack went back to the restarted prober,
in the burst of two versions that the fifth row removed, and 3 s before the analyzer was killed. Which of those made it late is not known.

## Old against new, and against no changes

On another machine of 32 EPYC cores, a slower one, alternately; seeds 9927 to 9929. `204deadb` also has other work on speed, so the table above is the one that tells the steps apart.
All nine runs paged 146 of 146 faults in 10 s, with no false alert.

| | healthy | fewest probes in 50 ms | million probes a second | p50, in s | p99, in s |
| --- | --- | --- | --- | --- | --- |
| `148eb055`, changes | 90.9, 99.4, 92.9% | 2, 13, 0% | 20.7, 24.9, 23.0 | 2.58, 2.30, 2.31 | 8.1, 5.4, 5.5 |
| **`204deadb`, changes** | 99.89, 99.89, 99.89% | 54, 70, 51% | 26.8, 28.3, 27.9 | 1.96, 1.91, 1.91 | 4.3, 5.5, 4.1 |
| `204deadb`, no changes | 99.88, 99.92, 99.84% | 77, 86, 86% | 29.8, 29.5, 29.4 | 1.69, 1.76, 1.86 | 3.9, 4.6, 4.2 |

So coverage loses nothing, and probing has no gap. **Alerts are still about 0.15 s later at the median,** and the p99 was higher in two pairs of three. The changes take two cores, and the probers send 4 to 10% fewer probes.
The 37 changes took 69 to 81 s to apply, since the first is checked whole, so they came a little less often than every 2 s. One run with no changes failed its drill, on a wrong rate: [CHG7](bugs/CHG7.md).

At `2237935f`, after the fix of [OUT19](bugs/OUT19.md), only `tenth-changing` was run: 60 of 60 in time, none false, and 99.86% healthy through 46 versions.

Five simulated `production` scenarios of about 40 switches, with a host changed every 2 s and a switch every 20 s, had no false page. Of 72 faults 16 were late or missed, against 15 with no changes.
Of the 11 that began a second or two before a successor took over, 4 were, against 1. Reading for a cause, we found that a successor inherited the policers' limits but not that they had been seen to drop.
It now inherits both; the runs were not repeated. In so small a fabric up to 10% of the sound switches were not healthy, and one scenario failed that check only with the changes.

## Wrong turns, and what is left

- **Cheaper tables alone gave more versions,** since the rest between two goes by how long the last took. Turns lengthen that too, so one mechanism spreads the work and batches the changes.
  The price: at 12,000 switches a single change is in use 2.4 s later, and in a stream of them one may wait 17 s.
- The first compiled numbering sorted each switch's ports by insertion, and was hardly faster than NumPy: 32 ms against 11 now. The lab shuffles ports, as real files do. For the same reason,
  copying a cell's port names in stretches was slower than one by one.
- An api node now loads Numba for its first view of several cells or its first changed topology, as it did for its first lookup of a probe: 0.4 to 0.8 s, once, and 65 MB.
- A prober still renumbers its probes in flight between two slices: 12 to 19 ms at full load, which it makes up at once. A table for each round would put a lookup in every reply's way. Not built.
- Reading the file is now the largest part: 0.7 of a core at one change in 2 s, in a process of low priority. Only a call that takes the difference would save that; [cost-of-a-change.md](cost-of-a-change.md) says why there is none.
