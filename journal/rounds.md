# Cheaper localizers, analyzers and heartbeats

Played back, a cell's owner costs about a tenth less, its standby a seventh, and an analyzer's look a fifth. **Whole drills did not confirm that:** they differed by 1 to 2%.
A standby takes over sooner, and a capture that is a little behind no longer turns the fleet `partial`.
**The aim of 12 cores was missed:** no line has over 6% of a localizer's time. The slowest pages wait for probes, and not for a pass.

## How it was measured

- **At full size:** a sampler of Python's stacks ran in every analyzer and localizer of `larkfield-production` (7f78eea2, seed 92304, 32 EPYC cores).
- **One decider:** the messages of each were recorded in a drill of 42 of Larkfield's pods, on real processes, and played to old and new code side by side. The cell of 34 pods is as large as at full size.
  Played back, it wrote the drill's pages again. The first playback did not, because the fabric's racks are drawn from the seed and it had another.
- **One analyzer:** 12 s of its looks in such a drill, played back likewise.
- Where a change was to alter nothing, the hashes of all messages, views and alerts were equal in those playbacks and in four simulations.

The playbacks ran on a busy Xeon, where the same code varied by up to a tenth from minute to minute.

## Where the time went, at full size

| cores, on the main threads | | |
| --- | --- | --- |
| **7 owners** | **3.05** | of the six cells of pods: alerts and their experiments 0.59, reading evidence 0.54, orders 0.44, weighing 0.32, views 0.21, following 0.11, each period's sums 0.12, reviews 0.07 |
| **7 standbys** | **1.34** | in the smaller drill, two fifths was reading evidence and a quarter weighing |
| localizers' messages and waking | 0.40 | |
| **6 analyzers** | **2.90** | looks 1.00, parsing copies 0.55, receiving and waking 0.50, sorting and sending copies 0.24, joining 0.18, seals 0.12 |

By `perf`, an owner spends 45% in the interpreter, 26% in NumPy and 17% in its compiled loops. Its 110 dearest lines have half of its time.

## Each change

| change | measured | before | after |
| --- | --- | --- | --- |
| A switch's passages are found by one column, tables are copied as bytes, and five smaller things | an owner, in cores | 0.474 | 0.426 |
| A large fleet's experiments are read every 0.5 s, not 0.25 s | an owner | 0.404 | 0.385 |
| A standby looks at its owner's silence at every tick, and reads the counts of probes every 0.45 s | a standby | 0.152, 0.160 | 0.144, 0.154 |
| | taking over after a kill, in six simulated cases | 0.05 to 0.35 s | 0.04 to 0.19 s |
| | and after a pause | 0.65 to 0.95 s | 0.63 to 0.68 s |
| It weighs a few losses at most every 2.5 s | a standby | 0.144, 0.154 | 0.129, 0.137 |
| A port is guessed from its peer's number before it is searched for | looks, in ms a second | 83, 91 | 75, 79 |
| A run is summed up in line. Each call had copied the descriptions of some 40 arrays | looks | 83, 91 | 75, 71 |
| Both, with a table of each port's cell | looks, alternately | 75 to 84 | 63 to 67 |
| Among over 32 nodes, a localizer sends half the heartbeats to all but probers | 80 idle nodes, in cores: `benchmarks/heartbeats.py 20` | 2.47, 2.46, 2.48 | 2.21, 2.18, 2.21 |

The first two rows for looks ran minutes apart; the others side by side or alternately.

All the changes to deciders and looks were then run on real processes: 945702d9 with and without them, in the drill of 42 pods, in this order. The machine's load fell from 50 to 19 meanwhile.

| seed | | localizers' cores | with the analyzers | slowest of 22 pages | quiet switches not called healthy |
| --- | --- | --- | --- | --- | --- |
| 84600051 | without | 1.34 | 2.52 | 3.8 s | passed |
| 84600051 | with | 1.31 | 2.48 | 7.1 s | **28%, failed** |
| 84600052 | with | 1.30 | 2.47 | 4.5 s | **12%, failed** |
| 84600052 | without | 1.30 | 2.48 | 4.2 s | **15%, failed** |

The playbacks had promised about 0.2 cores. Why it does not show was not found, nor why the switches were not healthy. Four runs on a busy machine cannot rule out that the changes do harm there.

The profile also showed a step being compiled on duty, the first time that a followed link was weighed. That had stopped each localizer once for 0.3 s.

**The lazier standby widened an old bug.** A pass reads the evidence and then opens trials, and a table counted that reading's losses without its probes. A standby opens its trial while the owner's probes are already being lost.
In a drill with failing owners it then paged a loss of 2% again as 22%. Only losses that are read after the trial has opened now count.
With that mend, 42 pods with failing owners passed every check on real processes (84600031, 64 faults). It was not run again at full size.

## Owners failing, at full size

One run of `benchmarks/cell_owners.py` on `larkfield-production` (886d9286: the lazier standby, before that mend and the cheaper look). Six times a machine was killed, paused or cut off for 6 s. **It failed.**

- The standbys took over 0.45 to 0.94 s after the failure, and the six faults that began at those moments were paged in 2.8 to 5.0 s. No alert was false.
- Of 306 faults, two were paged late, after 10.7 and 11.1 s. The slow pages came after the kill at 86 s, when most switches read `partial` for over 20 s. The cause was not found: see [CELL7](bugs/CELL7.md).
- Three alerts of one cell were resolved just over 60 to 66 s after their faults, where 60 are promised. Their owner was cut off 22 to 27 s into their clean spell.
  They were resolved 31 to 37 s after that cut, so it probably began the spell again ([N966](bugs/N966.md)). On a small simulated fabric the same cut gave 42 to 44 s, with either standby.
- Owners took 3.29 cores, standbys 1.44 and analyzers 2.89. With more failures that is not comparable with the profile above, so **no saving has been shown at full size.**

The old code was not run beside it.

## A capture that is behind

From 0.3 s, every switch read `partial`. But a look waits 1.2 s for all captures, so no evidence is lost until then. Nearly every probe has a copy in each capture, so nothing is gained by looking at some probes sooner.
In a simulation of twelve switches, with that rule off, one capture of three was held back:

| behind | 0 | 0.3 s | 0.6 s | 0.9 s | 1.5 s |
| --- | --- | --- | --- | --- | --- |
| the page, in three seeds | 0.7 to 1.1 s | 1.6 to 1.9 | 2.4 to 2.5 | 2.8 to 3.3 | 3.5 to 3.6 |
| runs with too few healthy switches | 0 | 0 | 0 | 0 | 2 |

So the bar is now 0.6 s. The test of a swamped capture then failed, and rightly: the gauge left out the time that reading took, and showed a queue of 0.8 s as 0.52. It is now taken at the next reading.
A busy prober still cuts its ordered probes once looks take over 0.5 s, since that is what relieves the capture. None of this was run at a million NICs.

## The tail

I expected the slowest pages to wait for a weighing or a work budget. Each page of the full-size run was logged with its weighings, and none of the nine slowest that were read had been put off for want of work.

| tried in the playback | pages, of 20 | an owner's cores |
| --- | --- | --- |
| as it is | | 0.42 |
| weigh at each new loss, from the eighth | two came 0.09 and 0.17 s sooner | 0.41 |
| weigh at every pass, whatever may page | five came 0.08 to 0.36 s sooner, and one 2.4 s later | 0.45 |

Neither was kept. Four of those nine had 9,000 to 15,000 marked probes a second, where 36,000 are allowed for; a small rack's `nic_cap` would do that. Three were outages of 2 ms, and two were slow to become strong suspects.
A first look reaches its decider 0.17 to 0.26 s after the round began, and has over nine in ten of the losses that are not a host's. A page takes two or three such trips.
Of each, 40 ms are the localizer's wait for its next pass and about 25 the shuffle's. To remove both would gain under 0.2 s, for far more passes and messages.

## What stands in the way

| stage | now | floor | what is between |
| --- | --- | --- | --- |
| an owner of 34 pods | 0.39 cores | about 0.08: its compiled loops alone | some hundreds of NumPy calls on small arrays, in rules that still change. Each would have to be rewritten as a loop |
| its standby | 0.13 | 0.09 if it only read and summed up, or about 0.03 if it only stored | to play 9 s of stored messages takes over a second at these rates, so it could not take over in one; and it would forget noise, limits and shut links |
| parsing a copy | 47 ns | 24 | not worked on: see [the roofline](cheaper-design.md) |
| shuffling, joining and summing it up | about 100 ns | 18 | a run of the census makes some dozens of separate counts, and a second look walks every trace again |
| a small message | about 100 µs | | 58% is Python's thread, and the rest ZeroMQ's and the kernel's |

At a million NICs the relaxed pairs save an estimated 25,000 of 150,000 messages a second. Of the rest, 52,000 are shuffles, and most others are to or from probers, whose racks move by who hears them.
Longer shuffles would halve the first, and add up to 30 ms to each look. That needs a run on separate machines, and was not tried.
