# Where the time goes

**The question for a machine that runs nothing else.** At 12,000 switches, which stage holds up the slowest pages, and are the nodes computing or waiting meanwhile?
It is asked of `larkfield-production` and of both drills on common gear, before any speed work and after each large change. Each run needs 32 cores to itself.

**The answer before the speed work.** The nodes are busy, so each must be given less to do: the probers' threads spend two fifths of their time queued for a core.
But the pages wait mostly for evidence. Of a mean of 3.2 s, 0.4 pass before the first drop, 1.2 before the switch is a suspect and 1.2 before it is proved.

## How it is measured

    python benchmarks/thread_times.py out/threads.jsonl hopsight drill drills/larkfield-production.yaml --out out/drill
    python benchmarks/where_the_time_goes.py out/drill out/threads.jsonl

Each fault is one request. Its first drop comes from the lab's record, and the next three stages from the localizers' logs. `written` is that of the page, so it includes any wait for the severity.
The nodes are processes on one machine, with the lab beside them. Their times are the kernel's, for each thread. Probes are written to shared memory, so sending them counts as computing; messages between nodes are in the kernel's share.
Time on disk is sampled once a second. A thread that sleeps waits for its next tick or message.

## The limit

| step | how it is counted | typical | slowest 1% |
| --- | --- | --- | --- |
| the first drop | The probers' links carry 8 x 50 Gbit/s, which is 3,300 large probes a second for each rack. 41 of the 300 faults take mostly those, so the slowest 1% of all are about the slowest 7% of them. Small probes are bounded by `nic_cap`, at 16,000 a second in the smallest rack | 0.04 s | 0.8 s |
| three marked losses, the least that an alert lists | at that same cap | 0.2 s | 0.2 s |
| the copies | the drill's mirrors take 5 to 800 ms | 0.4 s | 0.8 s |
| a commit | measured | 0.01 s | 0.01 s |
| **all** | | **0.6 s** | **1.8 s** |

This supposes that the first drop is told from background loss at no cost, which no design can do. It is a floor and not a design.
For the cores, [the roofline](cheaper-design.md) gives 19 ns for a probe and 42 for a copy: 1.1 cores for 37 million probes and 10.6 million copies a second.

## Before: 7f78eea2

`larkfield-production`, seed 92301, on 32 Xeon cores. Five simulations ran beside its last two minutes, at idle priority. All 300 faults were paged, with no false alert, and it fails the judge for 79% `partial`.
**It took 2.9 s typically and 6.1 s for the slowest 1%: five and three times the limit.**

| stage | faults | reached by half, s | by 90% | by 99% | by all | mean in it | in the slowest 10% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first drop | 300 | 0.14 | 1.02 | 2.91 | 3.55 | 0.36 | 1.17 |
| suspect | 300 | 1.39 | 2.51 | 4.13 | 4.54 | 1.21 | 1.59 |
| proved | 300 | 2.66 | 4.09 | 5.78 | 6.23 | 1.24 | 1.86 |
| written | 300 | 2.89 | 4.51 | 6.08 | 6.37 | 0.31 | 0.69 |
| read by a client | 300 | 2.93 | 4.55 | 6.11 | 6.44 | 0.05 | 0.04 |

| role | cores computing | in the kernel | queued for a core | on disk | wakes a second | busiest thread: median | 90% | most | queued | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| prober | 6.46 | 0.20 | 5.26 | 0.00 | 17587 | 52% | 52% | 53% | 39% | 10% |
| analyzer | 4.22 | 0.29 | 1.64 | 0.00 | 8665 | 62% | 64% | 64% | 8% | 31% |
| localizer | 5.72 | 0.16 | 2.93 | 0.00 | 9044 | 51% | 61% | 63% | 10% | 38% |
| api | 0.63 | 0.03 | 0.79 | 0.00 | 2268 | 12% | 12% | 12% | 5% | 83% |
| store | 0.41 | 0.15 | 1.38 | 0.22 | 5298 | 3% | 6% | 8% | 5% | 92% |
| lab | 9.83 | 0.09 | 3.61 | 0.00 | 2483 | 62% | 64% | 64% | 22% | 16% |

The system took 18.3 of 32 cores, and the host withheld 15 CPU-seconds.
It sent 30.8 million probes a second.

The tail from 90% to the last is 1.9 s. Why the ten slowest were last:

| faults | why |
| --- | --- |
| 3 | waited 2.8 to 3.6 s for a first drop: one class of one ToR gets 1,200 probes a second |
| 2 | took 2.8 and 3.5 s from the first drop to become a suspect, while a prober's machine was away |
| 2 | outages of 2 ms: each needed over 300 marked drops, and 2.6 to 3.6 s for its proof |
| 2 | waited 1.4 and 1.6 s between the proof and the page |
| 1 | a leaf that drops large probes with their copies: 3.9 s and 80 marked drops for its proof |

## After: 50fe8fc3

This has [cheaper probes and a higher cap on them](full-plan.md), [cheaper rounds](rounds.md), and the mends for [plain mirrors](plain-mirrors.md) and for [fabrics without IP-in-IP](no-tunnels-tail.md).
These runs were on 32 EPYC cores that are faster than those above, so **the two sections are no comparison.** On this machine the earlier code, with a sampler in it, took 2.4 and 6.5 s on 16.2 cores, and failed with 12% `partial` and a late page.
[The scoreboard](scoreboard.md#50fe8fc3-against-ebbdb235-at-full-size) has the runs that took turns, on a slower machine. All of those fail.

`larkfield-production`, seed 92319, passes the judge. **It took 2.2 s typically and 5.0 s for the slowest 1%: nearly four and three times the limit.** The judge's p99 is the fourth slowest of 300, and the tables' is the third.

| stage | faults | reached by half, s | by 90% | by 99% | by all | mean in it | in the slowest 10% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first drop | 300 | 0.11 | 0.71 | 2.71 | 3.44 | 0.25 | 0.64 |
| suspect | 300 | 0.95 | 1.72 | 3.99 | 7.06 | 0.86 | 1.27 |
| proved | 300 | 1.99 | 2.93 | 4.86 | 8.13 | 1.01 | 1.67 |
| written | 300 | 2.18 | 3.43 | 5.07 | 8.16 | 0.20 | 0.64 |
| read by a client | 300 | 2.23 | 3.49 | 5.11 | 8.20 | 0.06 | 0.05 |

| role | cores computing | in the kernel | queued for a core | on disk | wakes a second | busiest thread: median | 90% | most | queued | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| prober | 5.95 | 0.52 | 3.46 | 0.00 | 19548 | 45% | 46% | 46% | 25% | 30% |
| analyzer | 3.05 | 0.49 | 1.22 | 0.00 | 8565 | 44% | 49% | 49% | 6% | 49% |
| localizer | 4.12 | 0.33 | 2.18 | 0.00 | 7892 | 36% | 41% | 47% | 7% | 57% |
| api | 0.67 | 0.11 | 0.79 | 0.00 | 2861 | 11% | 11% | 11% | 4% | 85% |
| store | 0.48 | 0.29 | 1.00 | 0.15 | 5329 | 4% | 9% | 10% | 3% | 93% |
| lab | 7.45 | 0.24 | 1.56 | 0.00 | 2911 | 48% | 51% | 51% | 10% | 43% |

The system took 16.0 of 32 cores, and the host withheld 37 CPU-seconds.
It sent 43.7 million probes a second.

The tail from 90% to the last is 4.7 s, and from 90% to 99% 1.6 s. Why the ten slowest were last:

| faults | why |
| --- | --- |
| 4 | began while a prober's machine was away. The slowest then took 6.7 s from its first drop to become a suspect; the others waited 0.8 to 2.4 s between the proof and the page |
| 3 | waited 2.7 to 3.4 s for a first drop, in one class of one ToR |
| 2 | took 2.7 and 3.7 s from the first drop to become a suspect |
| 1 | outages of 2 ms: 3.8 s and 300 marked drops for its proof |

### On common gear

Each pair is one run of 7f78eea2 and one of 50fe8fc3, on that machine. The figures are the mean seconds in each stage, and in brackets those of the slowest tenth.

| drill | to the first drop | to a suspect | to the proof | to the page | p50, p99 | in time |
| --- | --- | --- | --- | --- | --- | --- |
| plain mirrors, before | 0.21 (0.48) | 1.16 (1.92) | 1.66 (3.43) | 0.44 (1.12) | 3.2, 9.9 | 297 |
| after | 0.18 (0.34) | 0.98 (1.45) | 1.64 (3.14) | 0.27 (0.76) | 2.9, 7.8 | 297 |
| no IP-in-IP, before | 0.34 (0.56) | 0.81 (0.84) | 2.10 (4.34) | 0.77 (2.15) | 3.8, 12.1 | 296 |
| after | 0.33 (0.68) | 0.77 (1.20) | 1.93 (3.22) | 0.12 (0.68) | 3.0, 7.9 | 300 |

## Version 0.3.0

The probers compare every payload again, which costs them about a core. These are single runs of `larkfield-production`, with the mean seconds in each stage, and in brackets those of the slowest tenth.

| commit; CPU-seconds withheld | to the first drop | to a suspect | to the proof | to the page | cores of the probers, analyzers and localizers | their threads that were queued for a core |
| --- | --- | --- | --- | --- | --- | --- |
| b205d66b; 108 | 0.26 (0.64) | 0.93 (1.36) | 1.12 (1.95) | 0.22 (0.68) | 7.4, 3.9, 4.9 | 7.6 |
| 88889120; 683 | 0.40 (1.09) | 1.47 (2.63) | 1.66 (3.37) | 0.40 (1.34) | 6.0, 4.1, 5.7 | 13.3 |

When CPU is short, the analyzers and localizers keep theirs and the probers lose it. Every stage then takes about half as long again.

## What stands in the way

- **Evidence, for the time.** A typical fault drops its first probe in 0.1 s, and then needs 0.9 s to become a suspect and 1.0 s to be proved. Each of those steps waits for copies, which take up to 0.8 s here, and the slowest pages for steady loss had 18 to 27 marked drops where three must be listed.
  Twice the limit needs one such wait and not two, so marked probes would have to follow a first loss at once. That was not tried.
- **The probes that `healthy` needs, for the cores.** It takes about 43 million a second, and below 96% of the plan most ToRs read `partial`. A probe costs a prober 148 ns in all, against a floor of 19, and [its profile is flat](full-plan.md).
- **A slow machine.** One that sends only 28 to 34 million still fails, and its follow-up is then shed first: of seven late pages there, at least four had come as a warning first.
