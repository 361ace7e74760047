# Sending evenly on a full machine

A busy prober sends everything from one thread while its main thread does the rest, spreads a slice out even when it is late, and may have 0.1 s of probes unanswered.
Its follow-up goes first to the racks that lose more than the others. Standbys, and loopbacks that `healthy` does not need, give way when cores are short.
`larkfield-production` then passed the acceptance checks once on 32 cores, on new faults. On 26 cores it does not, and p99 is 6 to 8 s where the aim is 5.

This answers the second question in [All of Larkfield on one machine](one-machine.md). All runs were on one virtual machine of 32 AMD EPYC cores, on shared rings, with the lab beside the system.
Its host took 0.3 to 3 cores, and the probes that fit on 26 cores varied from 23 to 29 million a second with that. So **most changes could not be measured by themselves,** and each figure is of one run.
*New faults* are the drill's own kinds, on other switches and at other times, drawn afresh for each run.

## Why a fifth of the machine idles

| what was looked at | what it showed |
| --- | --- |
| idle time by core | Nearly all cores idled 10 to 20%, with 55 threads runnable. No core was left out |
| cores set aside for each role, on a running drill | Idle cores fell from 5.4-6.3 to 2.4-3.5, so threads do wait beside idle cores. With a fixed pace on 26 cores it gained 0 to 5% of probes, which is within the noise. Not kept |
| a prober's threads | Its main thread was at 85%, and its sending thread at 21% |
| sends held for want of replies | 27 to 320 times a second in the fleet, each for 2 ms; 0 to 22 with the lab at the probers' priority |

So the drill is a chain of waits, and is not only short of cores: a prober waits for its main thread, and for a lab worker that is queued behind another process. Four to five cores still idle.

## Which test each `partial` switch fails

Each cell's counts were saved every 10 s, and each sound ToR that read `partial` was put under its worst test.

| cause | share of sound ToRs | what was done |
| --- | --- | --- |
| Too few probes to the rack, whatever it lost | 0.6% with 32 million probes a second, 16% with 27, 71% with 23 | More probes fit: see below |
| During a fault at a border, boosts double and are cut, so a loss is not made up for | 25 to 35% while it lasts | Top-ups come before first boosts, and may be twice as many. Follow-up gets 60% of what the baseline sheds, where it got 25%, and the baseline sheds to 70% when follow-up is short. Still 16 to 20% |
| A loss counted at once, its boost only at the end of the half second | not told apart | Both count at once, which also adds 3% to a window's probes |
| Two losses within a second; a lost run of four; a faulty leaf in the pod | 1 to 3% | Nothing |

All 384 spines also read `partial` during a fault at a border, since the baseline goes round that border and might then miss a line chip. That now applies only if over a quarter of a chip's ports on one side are gone round.

The tests' bars are as they were, so `healthy` errs as often as [the model](one-machine.md#why-nearly-all-read-partial) says, 0.27 to 0.44% at a low pace. That model has no top-ups; by hand, a test that is
topped up in place of its boosts errs about 0.4% of the time. A true likelihood ratio would keep 0.25% under any top-up, but needs 2,600 to 3,100 probes for each loss where this needs 2,000.
That is about 5% more work on a machine that has none to spare, and was not built.

## Why faults were late

| cause | what was done | gain |
| --- | --- | --- |
| A late prober wrote 10 ms of probes in about 2, so they met a fifth of the outages of 2 ms. In the simulator, which is never late, 32 hard faults all paged in 4.2 s | A late slice still takes 45% of its time | Outages were 8 of the 14 slowest faults of three runs before, and 3 of the 25 of five runs after |
| A trial was cleared between two outages | It stays while unmarked probes are lost in bursts | Shown by a test only |
| A leaf's outages made suspects of its 50 ToRs, which held all places for trials. The leaf was **never paged**, and **two ToRs were alerted** for their links to it | Places are counted by pod and level. A link is not named if the far end loses whole runs on other links in the same rounds | The same faults again: the leaf in time, no false alert; nor in five later runs |
| A rack's full queue on the way down made a fault on the way up fit as the whole ToR's, at half its rate | The narrower place is weighed before the proof, not only after | In 8 of 14 hand-built cases the margin rose from below 0 to 13-18, where 8 is needed |
| With a prober dead and a border faulty, most racks counted as losing much, so a faulty one's boosts were cut with the rest | A rack is served first only if it loses well over the mean | Shown by a test only |
| Bit errors on the way up were tried with small probes too | Loopbacks alone make such a suspect, so it gets large ones | Not told from noise |
| Localizers, api nodes and stores had no more claim to a core than each of the lab's workers | They have the probers' | No gap in the coverage readings, even on 21 cores. None had been seen on this machine before either |

**Still late.** A fault in one class drops no probe for 5 s once in 70 times at the lean pace, and the drill has 39 of those. In each of the last four misses the first drop took 3.5 to 8.5 s.
A fault in a rack of 8 to 10 NICs twice lost over ten probes before it was tried in earnest, most likely since repeats at one NIC count for little. Faults that begin while racks change hands take about 3 s longer.
Two trials waited 5 to 6 s with margins of -70 to -140, just after a leaf in their cell was switched off.

One leaf's alert stayed open for over 60 s after its fault, while a ToR below it was faulty.
In a simulation of 20 such pairs, one leaf's clean spell was ended by losses that it would have had to drop with their copies, which its own fault had not done, and that fitted the ToR about as well.
In a large fleet such losses now only put off the all-clear until its deadline, unless they are proved. The same simulation then kept the spell; it was not run at full size.

## Cores

| change | effect |
| --- | --- |
| standbys read and decide every 0.3 s, and links are reviewed half as often | standbys 2.0 to 1.2 cores, with a tracer, on 26 and then 21 cores; a takeover may be 0.14 s later |
| two or three lab workers for each prober, in place of six | 240 to 275 ns for each probe, from 315. But the host took a core more in the run with six |
| short zigzags fall to a quarter between 70% and 67% of the plan | loopbacks fall from 32% to 26% of the racks' probes. Loss that spares all but the largest packets, on a leaf's or spine's way up, is then found four times as slowly |
| a late slice takes 45% of its time, not 70%, and the window is 0.1 s, not 0.06 | together, 29.1 to 32.9 million probes a second, and 7.6 to 3.8% `partial` |

## Failed attempts and wrong guesses

- **Only boosts on the sending thread.** The main thread then sent its few marked probes in still tighter bunches.
- **Other priorities.** A dozen ways of ranking and pinning the roles, changed every 1.5 s on a running drill, gave from 10% fewer probes to 5% more than the present one.
- **A hot spot in the lab.** No instruction has over 1% of its time, and no kilobyte of code over 5%.
- **Top-ups at any pace.** Under 65% most ToRs want one, which costs more than the baseline that it displaces: 38% `partial`, where there had been 22% on a quieter host. They now stop at 66%.
- **Leaving losses on links that are now shut out of a weighing,** for the margins of -70. Neither a simulation nor a hand-built case showed those margins, so it was not kept.

## The runs

By the acceptance checks. *Taken* is the cores that the host took.

| drill, and what it had | cores, taken | seed | in time | p50, p99 s | `partial` | million probes a second | system cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `larkfield-production`, new faults: the sending thread | 26, 0.4 | 8503 | 298 | 3.0, 9.2 | 22% | 26.9 | 16.0 | fails, with **two false alerts** |
| ... top-ups first, priorities; other work beside it | 26, 1.5 | 8507 | 298 | 3.2, 8.3 | 77% | 23.0 | 15.1 | fails |
| ... the first run's faults, with the leaf's outages mended | 26, 1.0 | 8503 | 299 | 2.9, 9.0 | 38% | 26.1 | 15.4 | fails |
| ... late slices spread, cheaper standbys | 21, 0.5 | 8504 | 299 | 3.0, 8.0 | 86% | 18.9 | 13.3 | fails |
| ... no tracer from here on | 32, 1.3 | 8505 | 300 | 2.8, 6.3 | 7.6% | 29.1 | 15.8 | fails |
| ... the longer window | 32, 0.6 | 8506 | 299 | 2.7, 8.5 | 3.8% | 32.9 | 16.4 | fails: one fault took 10.06 s |
| the same | 26, 0.5 | 8508 | 299 | 2.8, 7.8 | 9.0% | 28.7 | 15.2 | fails, also for the alert that stayed open |
| ... boosts by need, the narrower place | 32, 0.4 | 8509 | 300 | 2.8, 7.0 | 4.2% | 31.1 | 16.8 | **passes** |
| `larkfield`, as for seed 8506, as root with no capabilities | 32, 0.4 | 8512 | 300 | 1.8, 3.5 | 0.04% | 30.0 | 13.3 | **passes** |
| `half-production`, likewise but with them | 20, 0.7 | 8513 | 150 of 150 | 2.4, 6.9 | 1.5% | 18.8 | 9.2 | **passes** |
| `larkfield-census`, beside that | 12, 0.8 | 8514 | 60 of 60 | 2.0, 8.5 | all, as its budget allows | 0.8 | 7.5 | **passes** |
| `tenth`, as for seed 8509, on another machine that had other work | 8 | 8515 | 60 of 60 | 1.3, 2.6 | 0.01% | 4.0 | 3.2 | **passes** |

`larkfield-day` was not run again. In the run that passed, the busiest localizer took 0.60 of a core, and the system's processes peaked at 24 GB together, shared rings included.
