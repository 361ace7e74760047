# What a cheaper design really saves

[Sending the whole plan](full-plan.md) says what became of A to C.
It is to be taken in parts, since some of its changes made pages late. This is the profile, the floor, and each change's gain by itself.
The branch, with its tools, is kept outside this repository.

**The lab meets its aim, and the system does not.** Scaled to 12,000 switches, the system falls from 13.6 to 11.2 cores and the lab from 8.6 to 6.8.
No single redesign gets to 8. The lazy join saves 0.3 cores: do not order it. Stores and API (about 0.7) are left out throughout.

The workload is an eighth of `larkfield-production` on five cores of a busy EPYC, held at 4.8 million probes and 1.5 million copies a second.
"Scaled" is times eight. Unchanged code varied by up to a quarter between runs. Nothing ran at full size. The tools are in `benchmarks/eighth/`.

## Profile and roofline

| scaled cores, by `perf`, in a slow minute | compiled loops | Python, NumPy, libc | kernel, messages |
| --- | --- | --- | --- |
| probers | 4.4 | 1.8 | 0.6 |
| analyzers | 1.7 | 1.3 | 0.8 |
| localizers | 0.5 | 3.4 | 0.4 |
| lab | 8.2 | 1.6 | 0.7 |

**Over half of the system is paid for each tick, round and message, not for each packet.** Localizers spend 35% on trials, 24% on evidence, 12% on orders, 8% on reviews and 7% on views.

A cache line costs 1.5 to 8 ns here, and an instruction 0.06 to 0.12. The floors take 3 and 0.12. There are no counters, so instructions are estimates.

| stage | lines | instructions | floor, ns | was | now |
| --- | --- | --- | --- | --- | --- |
| write a probe | 2.9 | 100 | 12 | 53 | 49 |
| match a reply | 6.0, now 2.1 | 60 | 18, now 7 | 47 | 24 |
| parse a copy | 6 | 200 | 24 | 59 | 54 |
| shuffle, join and sum it up | 2 | 150 | 18 | 92 | about the same |
| lab, a probe | 11, now 7 | 400 | 48 | 225 | 176 |

## Each change

A to F each add to the row above. All rows took turns, three times.

| change | role | before, cores | after | scaled gain |
| --- | --- | --- | --- | --- |
| A. Compare one loopback's payload in eight | prober | .734 .793 .833 | .701 .682 .759 | 0.6 |
| B. The NIC checks checksums; the lab writes each payload once | prober | .701 .682 .759 | .646 .681 .706 | 0.3 |
| | lab | 1.04 1.00 1.11 | .949 .984 1.03 | 0.5 |
| C. The lab reads every 6 ms | lab | .949 .984 1.03 | .830 .720 .893 | 1.4 |
| D. Slices of 40 ms | prober | .667 .559 .702 | .631 .572 .609 | 0.3 to 0.6 |
| E. Standbys read once a second | standbys | .184 .162 .166 | .111 .118 .126 | 0.4 |
| F. TLS on the node's own thread, for ZeroMQ | analyzers | .391 .396 .409 | .407 .375 .403 | none |
| ... the messages alone of 26 nodes | all | 1.17 1.05 1.11 | .87 .71 .89 | 0.3 |
| **A to F: the branch** | system | 1.59 1.71 1.80 | 1.45 1.31 1.43 | **2.4** |
| | lab | 1.01 1.08 1.14 | .858 .823 .858 | **1.8** |
| *Not kept; H to J are on top of G* | | | | |
| G. Follow-up rounds of 160 ms | system | 1.45 1.31 1.43 | 1.24 1.31 1.31 | 0.9 |
| H. Lazy join, as a bound | analyzers | .331 .363 .360 | .312 .323 .291 | 0.3 |
| I. Standbys only store | standbys | .099 .110 .106 | .040 .043 .042 | 0.5 |
| J. The classes share the ToRs' loopbacks | prober | .569 .592 .585 | .489 .534 .471 | 0.7 |
| K. 70% of the plan | prober | .597 .550 .601 | .448 .513 .505 | 0.8 |

A quarter of the drill, on as many processes as the eighth, took 2.22, 2.27 and 2.17 cores: 8.9 scaled. Those runs did not take turns.

## Answers, and what each costs elsewhere

The branch passed the judge in all six drills on rings, with every due fault in time and no false alert. Each had 0 or 1 wrong outcomes, and the old code 0 to 2, where 13 to 20 are allowed.
In those drills it saved 17% of the system with 11 faults, but only 8% with 60 faults and twice the copies.

- **Pages come later,** most likely through D. With 60 faults, p50 went from 2.0, 1.8 s to 2.2, 2.5, and the worst from 4.5, 4.8 to 6.4, 8.2. With 11 faults p50 went from 2.6, 2.3, 2.9 s to 3.4, 3.3, 3.1, and one page took 9.9 s. G adds another 0.75 s.
- **D is not ready.** It holds for all fleets, and 16 prober tests fail by it alone. Some assume 10 ms; some show that only 80% of `nic_cap` can be used. Slices of 20 ms cost half the delay, in one run.
- **A** delays only corruption that keeps the checksum. At 0.1% it was paged in 5.6 s, against 3.5; at 0.5%, no later. After one changed payload, all are compared.
- **B** needs the NIC's checksum flag. The lab stands in for that, and real interfaces do not read it yet, so they gain nothing from A or B.
- **C** blurs round trips in drills by up to 6 ms. **E** took over 0.4 s after a kill, against 0.6. Pauses and cuts were not tried.
- **F** cannot talk to older nodes, and two tests of ZeroMQ's parts fail. With 52 nodes it took 1.21 cores against 1.86; with 15 dead peers among 75 it was worse, 3.95 against 2.82.
- **I** has no takeover yet. It would replay 9 s in about 0.5 s, and forget noise, limits and shut links.
- **J** weakens the promise for bit errors in one queue on a ToR's way up. **K** misses one fault in 630.

## What does not pay

**The lazy join.** H drops seven routed runs in eight and never fetches them, so a real one saves less.
About 2% of the census is unanswered, since hosts are off or stalled. Trials need every follow-up run's path.
`runs` needs all of any run with a loss, `bonds` the runs to bonded servers, and `tallies`, `mirrors` and `carried` about one census run in four. `delay` and `trace` read no answered path.
A crash would lose 3 s of held copies, but the open rounds already count as incomplete then.

**Fewer probes, on paper.** One miss in 10,000 needs 24.2 million a second; 15 million only keeps `healthy`. Dropping first boosts would need 28% more baseline, which is more than they cost.
Tours that end at a host would save 4.4 million, or 11%, and need a new model of loss. A and B already save their bytes.

**A faster interpreter.** In one run each, an optimized Python took 1.73 cores and huge pages 1.69, against 1.72. The time seems to go to cold caches.

**A million NICs.** A message costs about 115 µs, and 160 nodes send 150,000 heartbeats and shuffles a second. That is an estimated 17 of its 29 extra cores. A lazy join sends as many. Send heartbeats only where needed.

## Real packets

**`tenth` on veths still fails.** The branch has the least change: several lab workers for each veth, which reply in any order, and a sending thread for each 150,000 probes a second.
It was tried without D to F. On three of the 20 pods, 5 of 5 faults were then in time, twice, against 1 of 5; but over 70% read `partial`. On two pods 9% did, or 16% with `headroom: 1`. Five cores were too few.
A packet costs the lab 4 µs and a probe the prober 5, so all of `tenth` needs an estimated 20 to 25 cores.

## The plan to 8 + 7

| step | system | lab | basis |
| --- | --- | --- | --- |
| today | 13.6 | 8.6 | measured |
| 1. A, B and C | 12.7 | 6.8 | measured |
| 2. E, then I | 11.8 | | measured; I's takeover is to be built |
| 3. Four probers of 100 Gbit/s, not eight | 11.1 | | measured on the quarter |
| ... and so half as many rounds to read | 10.5 | | estimated |
| 4. Python once in 40 ms, but slices of 10 ms, so no page is later | 10.2 | | estimated from D |
| 5. F, and fewer heartbeats | 9.8 | | 0.3 measured |
| 6. A run of loopbacks shares its layers: writing one takes 132 ns, against 38 | 9.3 | 6.5 | estimated |
| 7. Compile the owner's pass and the analyzer's look | 8.3 | | estimated; the dearest and least sure |
| 8. J, if the promise may change | 7.8 | 6.0 | measured alone |

Order steps 1 to 3 now, and do not merge D as it is. Step 3 changes the drill and the hardware. With the same evidence, expect 8.3 to 10.5 cores on such a machine. Where today takes 19, the same shares give 12 to 15.
