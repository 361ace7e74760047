# Scoreboard

Every change to probing or deciding adds its rows here, from `make score OLD=commit`.
Both commits meet the same lab and the same new seeds, since two sets of 48 seeds gave 88% and 93% on one commit.
Compare `old` with `new` within one table, never across tables.

## How to read it

The first four jobs are a ladder: one fault at a time on a calm fabric; many faults; every condition of sound gear but
the switches' policers; all together. [docs/simulator.md](../docs/simulator.md) describes the campaigns.

| column | what it counts | should be |
| --- | --- | --- |
| runs, clean | scenarios, and those that passed every check | equal |
| wrong | scenarios that failed a check other than those for lateness and for too many `partial` switches. A due fault that is never alerted is wrong | 0 |
| due, in time | faults that had to be alerted, one host's port aside; the share alerted by their deadline, as `critical` from 0.1% up | 99.9% |
| unended | runs that crashed, used up their CPU time or were still running; each is `wrong`, and its due faults are `never` | 0 |
| late, never | due faults that were alerted after their deadline; and not at all, at the severity that is due | |
| p50 s, p99 s | the time to that alert; a missed fault counts as `never` | |
| healthy | due faults whose switch read healthy after the deadline | 0 |
| sound, false | sound switches named; false alert events of any sort | 0 |
| kprobe/s, kcopy/s, cpu s | thousands of probes and of mirror copies a second; the cost of one run, its lab included | |
| links named | bad links and host ports whose alert named just that link, 10 s after it first spoke | 99% |
| 1% up in 3 s, in 10 s | due faults of 1% or more on switches, chips and links | 99%, all |
| 0.01% in 60 s | steady loss of 0.01% on a quiet background | 99% |

Under the tables, each failed check is named with the number of runs that it failed in.

## Scores

### 28ec397a, against ebbdb235, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores, with the faults moved to other pods in each pair. 28ec397a is 0.3.0 but for a change to policed mirrors, which this drill lacks.
**Every run fails. The new code has far more `partial`,** since its `healthy` is stricter and needs about 43 million probes a second. It takes a core more. In each pair the run from which the host withheld less had the better p99, so neither code is shown to be quicker. None had a false alert.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld | it also failed for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ebbdb235 | 85921 | 299 | 3.0, 8.8, 11.0 | 18% | 27.2 | 19.5 | 24 | an alert that stayed open |
| 28ec397a | 85921 | 300 | 3.0, 5.9, 7.7 | 88% | 29.9 | 20.4 | 8 | |
| ebbdb235 | 85922 | 300 | 2.9, 5.9, 8.1 | 8% | 29.1 | 19.4 | 3 | |
| 28ec397a | 85922 | 290 | 3.9, 12.2, 18.5 | 90% | 24.6 | 19.7 | 336 | an alert that stayed open |
| ebbdb235 | 85923 | 299 | 3.5, 8.2, 11.1 | 58% | 22.1 | 18.3 | 444 | |
| 28ec397a | 85923 | 300 | 3.5, 7.3, 7.8 | 92% | 23.6 | 20.2 | 160 | |

### bfbd491c, against ebbdb235, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores, with the faults moved to other pods in each pair. bfbd491c is 0.3.0 with [thinning](room-to-spare.md) and longer shadows for outages, which were then both taken out.
**Every run fails, and the new code has more late pages in each pair.** The host withheld 1 to 10 cores, so no difference is sure. None had a false alert.

| commit | seed | in time, of 300 | p50, p99 s | `partial` | million probes a second | system cores | CPU-seconds withheld | it also failed for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ebbdb235 | 85911 | 283 | 4.7, 15.3 | 94% | 12.7 | 16.2 | 1,561 | events that the lab began late |
| bfbd491c | 85911 | 272 | 5.2, 20.3 | 96% | 13.9 | 18.4 | 963 | late outcomes; an alert that stayed open; a gap in the readings |
| ebbdb235 | 85912 | 300 | 3.2, 7.0 | 46% | 24.8 | 19.1 | 158 | |
| bfbd491c | 85912 | 247 | 6.4, never | 98% | 9.9 | 17.0 | 1,665 | too few marked probes; a gap in the readings |
| ebbdb235 | 85913 | 296 | 3.9, 11.7 | 70% | 18.3 | 18.1 | 748 | |
| bfbd491c | 85913 | 294 | 4.1, 10.5 | 97% | 17.8 | 19.8 | 519 | an alert that stayed open |

### Single runs on the way to 0.3.0

Each had the drill's own faults and a machine of 32 EPYC cores to itself. No older commit took turns with them. None had a false alert. A `+` marks changes that are not on main.

| drill | commit | seed | in time | p50, p99 s | `partial` | million probes a second | cores | withheld | judge |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| production | 23bebafe | 85001 | 260 | 3.8, 17.0 | 38%, and 11% `unobserved` | 26.6 | 15.5 | 1,078 | fail; late outcomes too |
| | b205d66b+, with thinning | 85002 | 300 | 2.4, 5.6 | 4.3% | 42.6 | 17.6 | 108 | pass |
| | **88889120**, the code of 0.3.0 | 85006 | 293 | 3.6, 11.3 | 84% | 27.2 | 17.3 | 683 | fail; an alert stayed open, and five gaps in the readings |
| plain mirrors | 1fb1d778+, with longer shadows | 85003 | 299 | 3.1, 8.0 | 19% | 39.9 | 18.5 | 90 | fail |

### 57fd56dd, in the simulator

Four unused seeds, from 85001000, of each of 13 campaigns. No older commit ran them, and four runs were stopped unfinished. **3 of the other 48 said something false:** [KIND1](bugs/KIND1.md), which is mended, [BUN1](bugs/BUN1.md) and [STALL1](bugs/STALL1.md).
None paged a sound switch, and nothing overdue read healthy. In `production`, 77 of 82 faults were in time. Small changes to deciding came after it.

### 50fe8fc3, against ebbdb235, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores, with the faults moved to other pods in each pair. **Every run fails, and the new code is no better here:** it sends more probes, but has more `partial`, and 7 late pages against 1.
Its `healthy` needs 96% of the plan, and this machine sends under 80%. None had a false alert. The host withheld much from the first run and the last.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld | it also failed for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ebbdb235 | 92411 | 299 | 3.5, 8.6, 12.4 | 53% | 22.9 | 18.3 | 382 | events that the lab began late |
| ebbdb235 | 92412 | 300 | 3.0, 6.7, 8.6 | 18% | 27.9 | 19.2 | 26 | |
| ebbdb235 | 92413 | 300 | 3.0, 7.3, 7.7 | 16% | 28.0 | 18.9 | 81 | an alert that stayed open |
| 50fe8fc3 | 92411 | 300 | 3.4, 7.7, 8.4 | 72% | 32.0 | 19.3 | 149 | one probe that the lab harmed out of place; not traced |
| 50fe8fc3 | 92412 | 298 | 3.2, 7.6, 11.8 | 73% | 34.0 | 19.4 | 75 | |
| 50fe8fc3 | 92413 | 295 | 3.7, 10.8, 12.0 | 89% | 27.7 | 18.4 | 503 | |

On a faster EPYC machine, one run of each commit, in this order, with the drills' own faults. Those faults were also used to find what to mend. None had a false alert. A `+` marks a commit with extra logging that is not on main.

| drill | commit | seed | in time | p50, p99, worst s | `partial` | million probes a second | cores | withheld | judge |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| production | 3fa8e6e0+ | 92304 | 299 | 2.4, 6.5, 10.8 | 12% | 38.4 | 16.2 | 35 | fail |
| | 453c5e17, with the higher `max_rate` | 92307 | 300 | 2.5, 6.4, 9.9 | 5.5% | 42.9 | 17.8 | 66 | pass |
| | c59293f8+ | 92312 | 300 | 2.3, 5.5, 7.4 | 4.8% | 43.7 | 17.0 | 45 | pass |
| | **50fe8fc3** | 92319 | 300 | 2.2, 5.0, 8.2 | 2.7% | 43.8 | 16.1 | 37 | pass |
| the same, with six owners killed, paused or cut off | 886d9286+ | 92314 | 304 of 306 | 3.1, 9.5, 11.1 | 47% | 40.9 | 17.1 | 163 | fail; three alerts stayed open |
| plain mirrors | 7f78eea2 | 92302 | 297 | 3.2, 9.9, 11.3 | 19% | 38.2 | 18.0 | 54 | fail |
| | 67eedeb7+ | 92305 | 298 | 3.2, 9.8, never | 15% | 38.1 | 17.9 | 51 | fail |
| | 7f798ddd+ | 92308 | 297 | 3.1, 7.8, 15.6 | 14% | 38.2 | 17.6 | 29 | fail |
| | e16cd256+ | 92311 | 298 | 3.0, 7.4, 11.5 | 9.9% | 42.8 | 18.8 | 81 | fail; an alert stayed open |
| | 61159dbf+ | 92313 | 300 | 2.9, 6.3, 9.1 | 9.8% | 42.9 | 18.2 | 35 | fail; the same |
| | 6915767d+ | 92315 | 299 | 3.0, 6.6, 10.1 | 3.9% | 43.4 | 17.7 | 21 | fail; the same |
| | **50fe8fc3**, with [N966](bugs/N966.md)'s fourth fix | 92317 | 297 | 2.9, 7.8, 12.8 | 6.0% | 44.1 | 17.7 | 37 | fail |
| no IP-in-IP | 7f78eea2 | 92303 | 296 | 3.8, 12.1, never | 17%, [wrongly few](no-tunnels-tail.md) | 32.1 | 14.3 | 102 | fail |
| | 53ab3041+ | 92306 | 298 | 3.6, 9.4, never | 17% | 32.3 | 14.9 | 32 | fail |
| | 6b9ef870+ | 92309 | 294 | 3.1, 13.7, 17.8 | all | 32.4 | 14.2 | 45 | fail |
| | 9c4bafac+ | 92316 | | | | | | | not judged: the lab could not write the ground truth of 78,655 probes in time |
| | **50fe8fc3** | 92318 | 300 | 3.0, 7.9, 8.7 | all, as is due | 32.8 | 13.5 | 80 | pass |

No sweep of the campaigns was run on 50fe8fc3, and a few mends to deciding came after it.

### 1950147c, on common gear at full size

One run each on 32 EPYC cores, with new seeds and the faults moved to other pods. **Both fail.** Neither had a false alert, and every fault was paged at last. No older commit took turns with them.

| drill | host withheld, s | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | cores |
| --- | --- | --- | --- | --- | --- | --- |
| `larkfield-plain-mirrors` | 214 | 293 | 4.1, 11.3, 13.8 | 93% | 23.2 | 19.9 |
| `larkfield-no-tunnels` | 52 | not judged | 4.3, 13.8, 22.3 | not judged | 31.8 | 19.0 |

The first also began one event a second late. The second's figures are the drill's own: the run was cut off at 420 s, before the judge had spoken.

### 27926047, against ebbdb235, at full size

`larkfield-production`, alternately on one machine of 32 EPYC cores. The seeds were new, and each pair's faults were moved to other pods; their kinds and times were not.
**Every run of both fails the judge. The new code is still far worse for `partial`, and its p99 is later in each pair.** None had a false alert, a wrong rate or an alert that stayed open.

| seed | commit | host withheld, s | in time, of 300 | p50, p99 s | `partial` | million probes a second | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 92101 | ebbdb235 | 50 | 300 | 3.0, 7.2 | 23% | 27.2 | 19.4 |
| 92101 | 27926047 | 76 | 299 | 3.3, 7.8 | 91% | 25.8 | 19.7 |
| 92102 | ebbdb235 | 26 | 298 | 2.9, 6.6 | 18% | 26.9 | 19.5 |
| 92102 | 27926047 | 18 | 300 | 3.1, 7.8 | 85% | 27.5 | 19.9 |
| 92103 | ebbdb235 | 47 | 300 | 3.2, 7.4 | 22% | 26.7 | 19.6 |
| 92103 | 27926047 | 173 | 297 | 3.5, 9.8 | 91% | 24.5 | 19.3 |

**Why ToRs read `partial`** was traced at c837807c on a faster machine, in one run with counters for each need of follow-up and each test.

- The probers are short of CPU: their load is 120 to 148%, and their pace 88 to 93% where `healthy` needs 96%. The two tests by probes to hosts then fail at nearly every ToR, for too few probes and not for losses.
- At 37.5 million probes a second, in another run, 28% read `partial`. No change to the test can make up for 25 million: its window could be 5% longer at most, and allowing for known background gains 3%.
- Top-ups to racks stop when the baseline alone is under the bar, while those by loopbacks go on: 300,000 a second from each prober, or 7% of its probes, for tests that pass. Stopping those too was not tried.
- So the cure is [cheaper probes](cheaper-design.md), which sent 28% more.

### c837807c, against ebbdb235, in the simulator

160 seeds from 81000000 over all campaigns; one of them had been used before. **14 runs said something false, where 15 did.** One named a sound switch, with a warning for congestion; one resolved a lasting fault of 0.01%; in two, such faults read healthy.
Seven paged again for a fault that had not grown. In time: `production` 91.3%, against 91.4%; `real-gear` 87.4%, against 86.2%. These seeds have since been used for mending.

### 716d08d2, against ebbdb235, at full size

`larkfield-production` with [CLEAR1](bugs/CLEAR1.md)'s two faults added, alternately on one machine of 32 EPYC cores. The seeds were new, and the faults' places were not.
**Every run of both fails the judge, and the new code is worse for `partial`.** None had a false alert.

| seed | commit | host withheld, s | in time, of 302 | p50, p99 s | `partial` | million probes a second | cores | it also failed for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 81201 | ebbdb235 | 273 | 300 | 3.7, 9.7 | 67% | 21.6 | 18.9 | CLEAR1 |
| 81201 | 716d08d2 | 1 | 301 | 3.1, 7.1 | 82% | 31.7 | 19.9 | CLEAR1; two links of 2% given as 71% and 98% |
| 81202 | ebbdb235 | 1 | 301 | 2.7, 6.6 | 2.5% | 31.5 | 18.9 | CLEAR1; one wrong rate |
| 81202 | 716d08d2 | 3 | 297 | 3.2, 11.2 | 86% | 27.4 | 20.2 | CLEAR1; two late pages that count as false all-clears |
| 81203 | ebbdb235 | 4 | 301 | 3.0, 8.0 | 20% | 26.9 | 19.7 | CLEAR1 |
| 81203 | 716d08d2 | 43 | 300 | 3.4, 7.3 | 90% | 27.4 | 19.7 | CLEAR1 |

The likely cause of the rise in `partial` is [FULL1](bugs/FULL1.md)'s fix, which was not run by itself: a ToR is now healthy only on 9,210 probes, and this machine sends under nine tenths of the plan.
We kept it, since the old `healthy` passed a due fault once in 400. The cure is cheaper probes: see [cheaper-design.md](cheaper-design.md).

CLEAR1's first fix had passed its small test by luck, and only these runs showed that. Its second fix, a guard on heavy rates, and serving boosts before top-ups all came afterwards.
One run of e0a54e55, with all of those, on seed 81201 and with 21 s withheld: 302 of 302 in time, p50 3.1 s, p99 7.1 s, 19.7 cores, 29.4 million probes a second, and no false alert or all-clear.
It failed for 87% `partial`, and for 0.1% on `tor-40-46` given as 8.4% ([REG4](bugs/REG4.md)). The spine's own loss was told only once the link's had ended, 13.6 s after it began ([HID4](bugs/HID4.md)).
One run of 2478e7b9, on seed 81201, shows nothing about time: the host withheld 2,115 s, and 218 of 302 faults were paged in time, with no false alert.

### 3e5fef26, against ebbdb235, on plain mirrors at full size

This is [one set of rules](one-set-of-rules.md), with shadows in every fabric. `larkfield-plain-mirrors` ran alternately, as above. Every run of both fails the judge, and none had a false alert.
The shadows cost about 1.4 cores, and gained nothing that three runs can show. They were cut back afterwards, and that has not run on this drill.

| seed | host withheld, s | in time, of 300 | p50 s | p99 s | `partial` | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 81101 | 451 / 270 | 284 / 275 | 4.9 / 5.2 | 16.8 / 15.0 | 81 / 73% | 18.3 / 20.2 |
| 81102 | 116 / 138 | 278 / 289 | 4.9 / 4.7 | 15.8 / 14.3 | 58 / 69% | 18.9 / 19.7 |
| 81103 | 304 / 438 | 279 / 266 | 4.9 / 5.2 | 16.4 / 15.8 | 71 / 79% | 17.8 / 19.0 |

Each cell is old / new. The new code also gave one rate four times too low, and left one alert open.

### aef21aa7, against 37749f4b, in the simulator

Unused seeds from 65500000, each commit with its own lab and checks. **Two sound switches were named, and two overdue faults read healthy;** none was traced.

37749f4b:

```
             runs  unended  clean  wrong   due  in time  late  never  p50 s  p99 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
beside-loud    16        0      5      1    16   93.75%     0      1   0.97  never        0      0      0       550     1537     57
failures       16        0     12      3    57   98.25%     1      0   0.99  45.14        0      2      2       113      753    196
loud           16        0      7      8   146   96.58%     1      4   0.71  never        0      1      1       310     1406     99
production     96        1     16     57  1689   87.86%    49    156   1.37  never        1      1      2       290     1251     92
real-gear      32        0      9     19   456   88.82%     5     46   1.03  never        0      0      0       289     1826    100
```

aef21aa7:

```
                    runs  unended  clean  wrong   due  in time  late  never  p50 s  p99 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
beside-loud           16        0      4      2    16  100.00%     0      0   0.76   3.15        0      1      1       651     1547     76
bonds                 14        0     12      0    40  100.00%     0      0   0.52   4.24        0      0      0       242     1498     52
bundles               14        0      9      2    53   96.23%     2      0   0.66  22.23        0      1      1       313     1512     88
cells                 14        0      6      7   202   97.52%     2      3   0.99  never        0      0      0       338     1894    219
empty-racks           14        0      8      4    51   98.04%     0      1   0.62  never        1      0      0       226     1447     62
failures              16        0     11      3    59  100.00%     0      0   1.04  45.14        0      0      0       121      764    212
flickering-mirrors    16        0     16      0     0        -     0      0      -      -        0      0      0       241     1081     34
innocent              32        0     23      0     0        -     0      0      -      -        0      0      0       232      933     43
live-changes          14        0     12      0    51  100.00%     0      0   0.67   4.41        0      0      0       234      992     61
loud                  16        0      7      6   146   97.95%     1      2   0.70  never        0      0      0       376     1406    130
probing-rules         14        0      9      2    52  100.00%     0      0   0.58   7.49        0      0      0       242     1412     87
production            96        0     27     53  1689   92.48%    29     98   1.31  never        1      0      0       338     1226    115
racked-probers        14        0      5      6    79   83.54%     2     11   0.77  never        0      0      0       235     1191     61
real-gear             32        0      8     19   456   89.04%     2     48   1.03  never        0      0      0       287     1807    104

                    false runs  unended runs  missed runs  vague runs  unreal runs  late runs  pages for sound gear
beside-loud                  2             0            0           0            0         12                     1
bonds                        0             0            0           0            0          2                     0
bundles                      2             0            0           0            0          4                     0
cells                        3             0            3           2            0          5                     0
empty-racks                  4             0            1           0            0          6                     0
failures                     3             0            0           0            0          2                     0
flickering-mirrors           0             0            0           0            0          0                     0
innocent                     0             0            0           0            0          9                     0
live-changes                 0             0            0           0            0          2                     0
loud                         3             0            2           1            0          5                     0
probing-rules                2             0            0           0            0          4                     0
production                  10             0           51           4            1         67                     0
racked-probers               3             0            6           1            0          9                     0
real-gear                    5             0           17           0            2         22                     0

                       links named    1% up in 3 s   1% up in 10 s  0.01% in 60 s  node failures
beside-loud                      -    15/16  93.8%    16/16 100.0%              -              -
bonds                 16/16 100.0%    34/35  97.1%    35/35 100.0%              -              8
bundles               16/16 100.0%    34/37  91.9%    36/37  97.3%              -              6
cells                 16/16 100.0%    52/56  92.9%    55/56  98.2%              -             42
empty-racks           20/21  95.2%    35/36  97.2%    35/36  97.2%              -              9
failures                         -    10/12  83.3%    12/12 100.0%              -           1580
flickering-mirrors               -               -               -              -              -
innocent                         -               -               -              -              -
live-changes            8/8 100.0%    30/30 100.0%    30/30 100.0%              -              -
loud                  48/48 100.0%  136/146  93.2%  143/146  97.9%              -              -
probing-rules           9/9 100.0%    27/28  96.4%    28/28 100.0%              -              -
production          138/162  85.2%  385/430  89.5%  416/430  96.7%              -              -
racked-probers        16/18  88.9%    46/59  78.0%    49/59  83.1%              -              7
real-gear             36/41  87.8%   88/113  77.9%   98/113  86.7%              -              -
```

Two rolling upgrades from 37749f4b broke nothing but [BRP10](bugs/BRP10.md). Of 22 acceptance drills on seed 65950, run once beside that sweep, 18 passed. These failed, and were not traced:

```
eaten-copies: FAIL  healthy_when_quiet     switch_readings 2774, faulty 0.0, unobserved 0.05227, partial 0.0894, problems 1, such_as ['the fabric']
routine-and-faults: FAIL  healthy_when_quiet     switch_readings 3887, faulty 0.0, unobserved 0.0, partial 0.1317, problems 1, such_as ['the fabric']
tenth-production: FAIL  alerts_resolve         judged 38, problems 1, such_as ['spine-7-0 still open at 118']
tight-limits: FAIL  alerts_in_time         found 5, expected 6, p50_s 2.861, p99_s 20.19, worst_s 20.19, problems 1, such_as ['event 7 on tor-3-4: after 20.2 s']
```

### 9ffa64ad, against 37749f4b, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails,** since over 5% of the switches read `partial`; all but one also have a late fault.
**The host withheld 2 to 4 cores in five runs of the six,** and `partial` follows that. At equal withholding the new code had more of it, 62% against 47%, in one pair with different seeds.
Five faults of 900 were late, against seven. None had a false alert or a needless second page.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37749f4b | 65901 | 297 | 3.3, 9.6, 11.3 | 53% | 22.2 | 17.1 | 828 |
| 37749f4b | 65902 | 297 | 3.6, 9.7, 10.4 | 47% | 21.6 | 16.9 | 620 |
| 37749f4b | 65903 | 299 | 3.5, 7.6, 10.3 | 48% | 23.8 | 17.5 | 431 |
| 9ffa64ad | 65901 | 296 | 4.0, 10.2, 12.9 | 67% | 17.0 | 17.2 | 1,003 |
| 9ffa64ad | 65902 | 299 | 3.0, 8.1, 11.0 | 13% | 28.5 | 19.5 | 3 |
| 9ffa64ad | 65903 | 300 | 3.6, 8.2, 9.1 | 62% | 20.2 | 18.1 | 620 |

### 093fb3be, against 37749f4b, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails,** since over 5% of the switches read `partial`; all but one also have a late fault. None had a false alert, or called an overdue fault healthy.
Four faults of 900 were late on each side, and 37749f4b never gave one of those its page. In two of the new runs an alert for outages paged a second time though nothing had grown; 37749f4b's drill does not check that.
The localizers take 8% more CPU (5.6 cores against 5.2), and the api nodes a third more (114 CPU-seconds against 86). Later changes to deciding, the retest before an all-clear among them, were not in it.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37749f4b | 64901 | 297 | 3.6, 9.3, 20.3 | 52% | 21.3 | 17.1 | 604 |
| 37749f4b | 64902 | 299 | 3.0, 7.5, never | 13% | 27.7 | 18.9 | 149 |
| 37749f4b | 64903 | 300 | 2.9, 7.5, 8.9 | 25% | 26.4 | 18.7 | 108 |
| 093fb3be | 64901 | 298 | 3.4, 8.8, 10.7 | 31% | 24.7 | 19.1 | 215 |
| 093fb3be | 64902 | 299 | 3.0, 6.8, 13.4 | 19% | 27.1 | 19.5 | 37 |
| 093fb3be | 64903 | 299 | 2.9, 6.8, 10.8 | 18% | 27.2 | 19.5 | 24 |

### fec32a2b, against 37749f4b, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails,** since over 5% of the switches read `partial`. Each paged all 300 faults, and none had a false alert.
Four faults of 900 were late, against three. The new code's median p99 is above the old range, and its first run called an overdue fault healthy once: [FULL1](bugs/FULL1.md). A few later changes to deciding were not in it.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37749f4b | 63901 | 299 | 3.2, 7.2, 11.3 | 17% | 27.6 | 18.7 | 166 |
| 37749f4b | 63902 | 300 | 2.8, 6.6, 8.2 | 12% | 28.7 | 19.0 | 36 |
| 37749f4b | 63903 | 298 | 3.1, 7.4, 12.6 | 22% | 27.1 | 18.4 | 263 |
| fec32a2b | 63901 | 299 | 3.3, 7.9, 14.2 | 43% | 24.6 | 18.4 | 268 |
| fec32a2b | 63902 | 297 | 3.0, 9.5, 11.3 | 17% | 28.0 | 19.1 | 35 |
| fec32a2b | 63903 | 300 | 3.1, 6.7, 7.2 | 19% | 27.6 | 19.3 | 33 |

### 0cda59c5, against 37749f4b, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails,** since over 5% of the switches read `partial`. None had a false alert.
The fixes cost nothing that these runs can show: `partial` follows the CPU time that the host withheld. Some later changes to deciding, for COR1, COR4, ALR6 and ALR10, were not in it, and no simulated campaign was scored.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37749f4b | 62201 | 300 | 3.2, 7.0, 8.3 | 38% | 25.4 | 17.5 | 394; some lab events were late too |
| 37749f4b | 62202 | 300 | 2.9, 6.9, 8.9 | 13% | 28.7 | 18.8 | 90 |
| 37749f4b | 62203 | 299 | 3.0, 7.1, 12.8 | 17% | 27.7 | 18.8 | 112 |
| 0cda59c5 | 62201 | 300 | 2.9, 7.2, 7.9 | 9.2% | 29.2 | 19.3 | 8 |
| 0cda59c5 | 62202 | 300 | 3.1, 6.4, 7.6 | 20% | 26.9 | 18.7 | 115 |
| 0cda59c5 | 62203 | 300 | 2.8, 7.4, 9.9 | 12% | 29.7 | 19.2 | 16 |

### 91ab07e6, against 148eb055, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails.** None had a false alert.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | also failed | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 148eb055 | 9802 | 300 | 3.1, 7.9, 9.1 | 52% | 23.5 | 17.9 | 16 lab events late | 50 |
| 148eb055 | 9803 | 295 | 3.1, 10.8, 18.0 | 52% | 23.0 | 18.0 | | 61 |
| 148eb055 | 9804 | 298 | 3.0, 8.2, 20.7 | 30% | 25.5 | 18.3 | | 2 |
| 91ab07e6 | 9802 | 299 | 2.9, 6.7, 11.2 | 9.1% | 29.2 | 18.2 | an alert open too long | 62 |
| 91ab07e6 | 9803 | 300 | 2.9, 6.5, 9.6 | 19% | 27.5 | 18.9 | | 69 |
| 91ab07e6 | 9804 | 299 | 2.8, 8.3, 10.03 | 6.8% | 29.0 | 18.9 | | 6 |

About a fifth more probes fit, and `partial` falls well below the old range, where 5% is allowed. The ranges of p99 overlap.
Much of the gain is the drill's own: it now [keeps the roles on separate cores](full-machine.md).

On a faster machine `c8cd767e` [passed twice](full-machine.md#the-runs), on 32 cores and on 25, at the end of a series of tuning runs there.
We took 25 of its cores to stand for this machine. That was too kind: they had 1.1% `partial`.

On an idle Xeon of 32 cores, 148eb055 paged 300 in time with seed 9801 (p99 6.2 s), and had 11% `partial`. Seven profilers ran beside it during its border's fault, so that share is too high.

The README's `tenth-production` row is of d7eea17f; the next entry says where its other older rows are from.

### 7514a2cd, against 2a57ba4d, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails.** None had a false alert.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | also failed | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2a57ba4d | 9701 | 299 | 3.2, 8.0, 14.0 | 66% | 23.7 | 18.8 | an alert open too long; five lab events late | 84 |
| 2a57ba4d | 9702 | 298 | 3.4, 8.7, 12.2 | 76% | 22.9 | 19.6 | | 28 |
| 2a57ba4d | 9703 | 297 | 3.2, 9.6, 15.2 | 44% | 24.3 | 19.6 | a ToR's fault put on one link | 3 |
| 7514a2cd | 9701 | 297 | 3.1, 8.4, 15.9 | 39% | 23.3 | 18.6 | | 18 |
| 7514a2cd | 9702 | 298 | 3.0, 7.8, 15.7 | 46% | 23.8 | 18.6 | | 7 |
| 7514a2cd | 9703 | 299 | 3.5, 8.8, 11.8 | 79% | 18.2 | 17.6 | an alert open too long | 347 |

**No more faults are in time than before.** The new commit takes one core less; its other figures overlap the old one's.
The one run that [passed](even-sending.md) was on another machine, where nearly the same code sent 31 million probes a second. Why this one fits only 24 was not traced.
The README's `larkfield` and half-size rows are from that entry, and `make bench` from [packet-kernels.md](packet-kernels.md):
all from commits between these two. `tenth-production` is of d7eea17f. The first version's `make bench` is from [results.md](results.md), on another day.

### 47bb90b4, against e90436e4, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores. **Every run fails.** None had a false alert.
**Its host withheld 2 to 5 cores in five runs of the six,** among them all three of `47bb90b4`. So only the first pair is like for like.

| commit | seed | in time, of 300 | p50 s | p99 s | million probes a second | system cores | alerts open too long | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e90436e4 | 8401 | 188 | 7.6 | never | 12.9 | 16.2 | 41 | 810 |
| e90436e4 | 8402 | 142 | 10.4 | never | 10.2 | 14.7 | 51 | 1,315 |
| e90436e4 | 8403 | 274 | 3.9 | 19.1 | 19.6 | 18.2 | 2 | 3 |
| 47bb90b4 | 8401 | 253 | 5.8 | never | 16.6 | 17.8 | 1 | 647 |
| 47bb90b4 | 8402 | 267 | 5.7 | never | 16.7 | 17.2 | 2 | 805 |
| 47bb90b4 | 8403 | 250 | 5.3 | never | 16.3 | 17.3 | 3 | 780 |

`e90436e4` read 98 to 99% `partial`. `47bb90b4` read 81% at seed 8402; its other two figures were cut from the output. It gave one wrong rate at seed 8401,
and in two runs coverage went unread for 3 to 4 s at a time, which no run of `e90436e4` showed. Neither was traced.
The README's other rows at full size are from [one-machine.md](one-machine.md), on quieter hosts, between these two commits.

### 62fe8a07, against 5743450, at full size

`larkfield-production` on virtual machines of 32 EPYC cores, by the acceptance judge. **Every run fails.** None had a false alert.
`5743450` and `711c087c` ran alternately. `62fe8a07` ran afterwards on a fresh machine, alone, with the same seeds.
`711c087c` had cells and rings, but also a crash in the localizer and analyzers that [fell behind](analyzers-first.md).

| commit | seed | in time, of 300 | p50 s | p99 s | `partial` | `unobserved` | million probes a second | system cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5743450 | 8101 | 20 | never | never | 60% | 40% | 17.9 | 16.1 |
| 5743450 | 8102 | 25 | never | never | 57% | 43% | 17.2 | 15.9 |
| 5743450 | 8103 | 21 | never | never | 59% | 41% | 17.1 | 16.3 |
| 711c087c | 8101 | 23 | never | never | 97% | 3% | 20.3 | 18.0 |
| 711c087c | 8102 | 1 | never | never | 82% | 18% | 16.8 | 17.0 |
| 711c087c | 8103 | 50 | never | never | 97% | 3% | 20.5 | 18.0 |
| 62fe8a07 | 8101 | 273 | 3.9 | never | 98% | 0 | 18.0 | 17.8 |
| 62fe8a07 | 8102 | 276 | 3.8 | 20.3 | 97% | 0 | 20.2 | 18.1 |
| 62fe8a07 | 8103 | 280 | 3.5 | 15.8 | 97% | 0 | 20.2 | 18.2 |

The host withheld 204 CPU-seconds in the second run of `711c087c`, and 116 in the first of `62fe8a07`, where the lab also began six events late.
In each run of `62fe8a07`, two to five alerts stayed open too long. The judge counted 3 to 9 wrong outcomes, within its allowance; the release had 2 to 9.
The README's smaller rows are from [cells.md](cells.md), at commits between `a4898697` and `711c087c` or shortly before.

### 3093722b, against 5743450, in the simulator

The same unused seeds, from 7800000. What this sweep found was [mended afterwards](closing-the-list.md), and it has not been run since.

| campaign | runs | due | in time, old | in time, new | sound switches named, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| production | 40 | 661 | 86.99% | 86.69% | 0 | 0 |
| real-gear | 16 | 237 | 89.45% | 88.61% | 0 | 0 |
| beside-loud | 16 | 16 | 93.75% | 93.75% | 0 | 0 |
| innocent | 24 | 0 | | | 0 | 1 |
| flickering-mirrors | 16 | 0 | | | 1 | 0 |

### f5da21e, against 09edf84

What [N920](bugs/N920.md) cost. The same 161 unused seeds, from 9410000, in the same simulator, which does not run the code that N921 changed.
The new code raised one false page that the old did not, in `flickering-mirrors` 9410001; its cause has not been traced ([N938](bugs/N938.md)). The fix was then changed to leave the watches as they were, and that seed is clean again.
The rest were not run again, and the fixes from N922 on have not been compared so.
After that was seen, 80 more seeds of that campaign were run, and in those both commits fail the same checks in the same runs: in all 92, the new code has 4 false alerts and the old 3.
No due fault read healthy, and no run crashed. The findings of `production`, `real-gear` and `innocent` are identical, run for run.
`failures` 9410005 was still running on both commits when its sweep was stopped after 520 s: it counts as `wrong`, and its 7 due faults as `never`.

| campaign | runs | clean | wrong | due | in time | late | never | read healthy | sound named | false alerts | cpu s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| production old | 30 | 8 | 18 | 508 | 89.17% | 8 | 47 | 0 | 0 | 0 | 155 |
| production new | 30 | 8 | 18 | 508 | 89.17% | 8 | 47 | 0 | 0 | 0 | 152 |
| failures old | 21 | 10 | 2 | 84 | 91.67% | 0 | 7 | 0 | 0 | 0 | 256 |
| failures new | 21 | 12 | 2 | 85 | 91.76% | 0 | 7 | 0 | 0 | 0 | 252 |
| flickering-mirrors old | 12 | 11 | 1 | 0 | - | 0 | 0 | 0 | 1 | 1 | 65 |
| flickering-mirrors new | 12 | 10 | 2 | 0 | - | 0 | 0 | 0 | 2 | 2 | 63 |
| flickering-mirrors, 80 more, old | 80 | 72 | 8 | 0 | - | 0 | 0 | 0 | 2 | 2 | 58 |
| flickering-mirrors, 80 more, new | 80 | 72 | 8 | 0 | - | 0 | 0 | 0 | 2 | 2 | 58 |
| real-gear old | 12 | 3 | 7 | 157 | 92.99% | 0 | 11 | 0 | 0 | 0 | 179 |
| real-gear new | 12 | 3 | 7 | 157 | 92.99% | 0 | 11 | 0 | 0 | 0 | 175 |
| innocent old | 6 | 5 | 1 | 0 | - | 0 | 0 | 0 | 0 | 0 | 83 |
| innocent new | 6 | 5 | 1 | 0 | - | 0 | 0 | 0 | 0 | 0 | 81 |

Every job in which a check differs:

| job | check | the old code | the new code |
|---|---|---|---|
| flickering-mirrors:9410001 | no_false_alerts, no_needless_pages, alert_evidence, no_host_alerts | clean | a false critical page for tor-1-2 at 13.0 s; the wire bears out none of its 3 probes, and hosts delayed or dropped 2 |
| failures:9410007 | healthy_when_quiet | 12% of the undisturbed switches not healthy | clean |
| failures:9410016 | healthy_when_quiet | 6% | clean |
| failures:9410010 | healthy_when_quiet | 25%, and 55% of the spines | 18% |
| failures:9410002 | healthy_when_quiet | 13% | 15% |
| failures:9410003 | healthy_when_quiet | 29% | 29%, most often other switches |
| failures:9410013 | notices_true | a `last_hop_loss` without cause, at 112 s | the same, from 111 s |
| flickering-mirrors:9410074 | notices_true | a `hosts_off` without cause, from 8 to 9 s | from 8 to 10 s |
| flickering-mirrors:9410086 | notices_true | a `hosts_off` without cause, from 10 to 20 s | from 10 to 17 s |
| flickering-mirrors:9410018 | outcomes_true | 1,316 probes that a host failed are called `network_timeout` | 1,320 |
| flickering-mirrors:9410088 | outcomes_true | 229 such probes | 232 |

Times to alert moved both ways in 12 runs of `failures`, whose median went from 1.32 to 1.49 s; none of those alerts is late.
The change also alters what is probed: the rates of probes or copies differ in 56 of the 161 runs.

Both commits raise the same false alerts in three runs of `flickering-mirrors`: a warning for tor-1-1 at 8.0 s in 9410005,
a critical page for tor-1-1 at 1.2 s in 9410032, and one for tor-0-1 at 5.8 s in 9410067.

### 1b60eb5, against e6c266b

The same 72 seeds, from 9300000, in the same simulator. An earlier commit, 3acc568, was run on them first, and crashed in five ([N556](bugs/N556.md), [N874](bugs/N874.md)).
One run of the new code crashed, `loud` 9300002, and its 8 due faults count as `never`.
As much of `production` is in time as before, and fewer of its runs and of `innocent`'s are clean.

| campaign | runs | clean | wrong | due | in time | late | never | read healthy | sound named | false alerts | cpu s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| production old | 36 | 13 | 19 | 517 | 87.81% | 15 | 48 | 1 | 0 | 0 | 182 |
| production new | 36 | 11 | 20 | 517 | 87.81% | 18 | 45 | 0 | 0 | 0 | 192 |
| innocent old | 12 | 8 | 1 | 0 | - | 0 | 0 | 0 | 1 | 1 | 112 |
| innocent new | 12 | 6 | 1 | 0 | - | 0 | 0 | 0 | 1 | 1 | 115 |
| beside-loud old | 16 | 7 | 3 | 16 | 100% | 0 | 0 | 0 | 0 | 0 | 102 |
| beside-loud new | 16 | 8 | 2 | 16 | 93.75% | 0 | 1 | 0 | 0 | 0 | 101 |
| loud old | 8 | 6 | 1 | 67 | 98.51% | 0 | 1 | 0 | 0 | 0 | 201 |
| loud new | 8 | 5 | 2 | 67 | 86.57% | 0 | 9 | 0 | 0 | 0 | 225 |

The new code's wrong answers, other than faults never alerted:

| job | check | what | the old code |
|---|---|---|---|
| loud:9300002 | no_crash | `IndexError` in `_dead_way_out` ([N874](bugs/N874.md)). With its fix, 93ca33a, that run is clean, and all 8 faults are in time | no crash |
| innocent:9300006 | no_false_alerts, no_needless_pages, alert_evidence, no_host_alerts | a false critical page for tor-0-1 at 7.4 s | the same, at 7.9 s |
| beside-loud:9300004 | every_alert_precise | border-1 as a black hole, the wrong kind | the same |
| loud:9300003 | every_alert_precise | leaf-2-1 at 42.6 s does not name the link | - |
| production:9300008 | every_alert_precise | tor-2-4 as a black hole at 5.0 s, the wrong kind | - |
| production:9300013 | every_alert_precise | spine-1-1 at 46.0 s does not name the link | the same |
| production:9300013 | alerts_resolve | the alert for spine-3-2 stays open too long | - |
| production:9300019 | alert_evidence, every_alert_precise | a warning for spine-0-2 at 15.6 s: the wrong rate, and evidence that the wire does not fully bear out | no_false_all_clear for spine-3-0 |
| production:9300024 | alert_kinds_true | tor-2-3 at 4.6 s, the wrong kind | the same |
| production:9300024 | alerts_precise | a black hole on the link of tor-1-3 with leaf-1-0 at 40.6 s | - |
| production:9300025 | alert_kinds_true | tor-2-0 at 43.5 s, the wrong kind | - |
| production:9300030 | alert_details_true | border-1 at 38.6 s, the direction of the loss | - |

healthy_when_quiet fails in 14 runs of `production`, 5 of `innocent`, 5 of `beside-loud` and 2 of `loud`.

### 52b0775, against d36042b

The same 72 unused seeds, from 7200000, in the same lab; every run ended. The difference is within chance. The wrong answers are in [N325](bugs/N325.md).

| campaign | runs | clean | wrong | due | in time | late | never | read healthy | sound named | false alerts | cpu s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| production old | 40 | 13 | 22 | 709 | 89.42% | 16 | 59 | 0 | 0 | 0 | 211 |
| production new | 40 | 12 | 21 | 709 | 89.70% | 16 | 57 | 0 | 0 | 1 | 194 |
| innocent old | 12 | 10 | 0 | 0 | - | 0 | 0 | 0 | 0 | 0 | 66 |
| innocent new | 12 | 10 | 0 | 0 | - | 0 | 0 | 0 | 0 | 0 | 58 |
| beside-loud old | 20 | 10 | 6 | 20 | 85.00% | 1 | 2 | 0 | 3 | 3 | 94 |
| beside-loud new | 20 | 10 | 5 | 20 | 90.00% | 0 | 2 | 0 | 2 | 2 | 84 |

### 008932f and 6aa77ba, against d36042b

The same 56 unused seeds, from 7100000, in the same lab; every run ended. The fixes for N541, N606 to N609, N626, N673, N675 and N700 to N703 came later.
The two false alerts are gone, and as much is in time as before, to within chance. Of the faults of 1% or more, fewer were in time: 123, 117 and 120 of 132.
The wrong answers are in [N325](bugs/N325.md).

| campaign | runs | clean | wrong | due | in time | late | never | read healthy | sound named | false alerts | cpu s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| production d36042b | 32 | 2 | 27 | 544 | 84.74% | 22 | 61 | 1 | 1 | 2 | 189 |
| production 008932f | 32 | 2 | 28 | 544 | 85.11% | 27 | 54 | 1 | 0 | 0 | 163 |
| production 6aa77ba | 32 | 1 | 26 | 544 | 86.58% | 18 | 55 | 1 | 0 | 0 | 176 |
| innocent d36042b | 12 | 12 | 0 | 0 | - | 0 | 0 | 0 | 0 | 0 | 90 |
| innocent 008932f | 12 | 12 | 0 | 0 | - | 0 | 0 | 0 | 0 | 0 | 76 |
| beside-loud d36042b | 12 | 5 | 2 | 12 | 100% | 0 | 0 | 0 | 0 | 0 | 104 |
| beside-loud 008932f | 12 | 5 | 1 | 12 | 100% | 0 | 0 | 0 | 0 | 0 | 90 |

Runs of `production` in which each check failed, in that order: every_fault_alerted 26/27/26, alerts_in_time 27/29/29, healthy_when_quiet 21/18/19, every_alert_precise 3/4/2,
no_false_all_clear 0/1/2, no_false_alerts 2/0/0, no_needless_pages 2/0/0, alert_evidence 1/0/0, no_host_alerts 1/0/0, alert_details_true 1/1/0, alerts_resolve 1/1/0,
no_update_storms 0/1/0, and 1 each of overdue_never_healthy and notices_in_time.

### d36042b, against de23a80

`production:6400032-6400055`, 402 faults: in time 82.59% and 84.08%, late 12 and 12, never 58 and 52. Neither had a false alert.

### 1d6fff3, against de23a80

The same 96 unused seeds, from 6400000; every run ended. Each commit ran in its own lab, which differ only by the check of [N500](bugs/N500.md).
The fixes for N411, N427, N428, N463, N480, O5 and N560 to N562 came later. Over thirty fixes in the localizer mend their own cases, but here the
difference is within chance, either way: most misses are behind policers ([L15](bugs/L15.md)). The wrong answers are in [N325](bugs/N325.md).

| campaign | runs | clean | wrong | due | in time | late | never | read healthy | sound named | false alerts | cpu s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| production old | 48 | 9 | 35 | 878 | 86.45% | 28 | 91 | 1 | 0 | 0 | 169 |
| production new | 48 | 8 | 36 | 878 | 87.13% | 31 | 82 | 2 | 0 | 1 | 179 |
| innocent old | 24 | 15 | 1 | 0 | - | 0 | 0 | 0 | 0 | 0 | 90 |
| innocent new | 24 | 15 | 1 | 0 | - | 0 | 0 | 0 | 0 | 0 | 102 |
| beside-loud old | 24 | 12 | 4 | 24 | 87.50% | 0 | 3 | 0 | 0 | 1 | 94 |
| beside-loud new | 24 | 14 | 1 | 24 | 95.83% | 0 | 1 | 0 | 0 | 0 | 104 |

Runs in which each check failed, old/new:

- production: every_fault_alerted 32/34, alerts_in_time 37/36, healthy_when_quiet 22/24, every_alert_precise 4/6, alert_details_true 3/0, overdue_never_healthy 1/2,
  no_false_alerts 0/1, no_host_alerts 0/1, alert_evidence 0/1, and 1/1 each of alert_kinds_true, notices_true, alerts_resolve and noise_bit.
- innocent: healthy_when_quiet 6/5, notices_in_time 3/3, notices_true 1/1.
- beside-loud: healthy_when_quiet 10/10, every_fault_alerted 3/1, alerts_in_time 3/1, no_false_alerts 1/0, no_host_alerts 1/0.

### dda208e, against d24d86c

The same 96 unused seeds, from 4500000; every run ended. The fixes for N319's second case, N322, N324 and N353 came later.
A little more is in time, and fewer alerts are false. But more alerts stay open, and some have the wrong kind: see [N325](bugs/N325.md).

| campaign | runs | clean | wrong | due | in time | late | never | read healthy | sound named | false alerts | cpu s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| production old | 64 | 16 | 41 | 1019 | 86.46% | 41 | 97 | 2 | 4 | 4 | 183 |
| production new | 64 | 16 | 39 | 1019 | 88.91% | 29 | 84 | 1 | 2 | 2 | 171 |
| innocent old | 12 | 9 | 0 | 0 | - | 0 | 0 | 0 | 0 | 0 | 74 |
| innocent new | 12 | 7 | 0 | 0 | - | 0 | 0 | 0 | 0 | 0 | 80 |
| loud old | 10 | 3 | 5 | 70 | 91.43% | 1 | 5 | 0 | 0 | 0 | 120 |
| loud new | 10 | 5 | 5 | 70 | 94.29% | 0 | 4 | 0 | 0 | 0 | 118 |
| beside-loud old | 10 | 5 | 1 | 10 | 100% | 0 | 0 | 0 | 0 | 0 | 84 |
| beside-loud new | 10 | 6 | 0 | 10 | 100% | 0 | 0 | 0 | 0 | 0 | 86 |

Runs in which each check failed, old/new:

- production: every_fault_alerted 36/36, alerts_in_time 41/40, healthy_when_quiet 28/29, alerts_resolve 1/4, alert_kinds_true 2/4, no_false_all_clear 0/1, no_false_alerts 2/2, no_host_alerts 2/1, no_needless_pages 2/1, every_alert_precise 4/0, alerts_precise 1/0, alert_details_true 3/1, alert_evidence 1/0, notices_true 2/0, overdue_never_healthy 2/1, never_falsely_healthy 1/1.
- innocent: healthy_when_quiet 3/4, notices_in_time 0/1.
- loud: every_fault_alerted 4/4, alerts_in_time 5/4, healthy_when_quiet 4/2, alert_kinds_true 2/1, alert_details_true 0/1.
- beside-loud: healthy_when_quiet 4/4, notices_true 1/0.

### ee956b2, against the localizer of c65da00

The same 56 unused seeds, from 3700000, and the same checks. A run was stopped at 300 CPU seconds, and its faults then count as never alerted.
Twelve of `old`'s runs did not end, one of them only because the sweep's time was up. They make most of the difference in time to alert, and hide
whatever they would have got wrong. So this shows that `new` ends, not that it is quicker where both do.

```
                 runs  unended  clean  wrong  due  in time  late  never  p50 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
beside-loud old    12        2      4      6   12   83.33%     0      2   0.62        0      0      0       359     1489    128
beside-loud new    12        0      7      1   12  100.00%     0      0   0.74        0      0      0       413     1619     94
innocent old       10        1      4      2    0        -     0      0      -        0      1      1       149      733    108
innocent new       10        0      7      0    0        -     0      0      -        0      0      0       144      708     76
loud old            6        1      2      4   55   69.09%     1     16   0.87        0      0      0       231     1480    165
loud new            6        0      3      3   55   92.73%     0      4   0.65        0      0      0       247     1484    181
production old     28        8      5     22  481   56.96%     9    198   3.49        0      0      0       247     1303    175
production new     28        0      2     25  481   80.67%    20     73   1.69        0      0      0       255     1360    180
```

Fewer `production` runs are clean than before, and too many switches were `partial` in 11 of 28, against 4 of the 20 that ended; in `beside-loud`, in 5 of 12
against 2 of 10. That may be a cost of the fixes. What `new` got wrong is in [N4](bugs/N4.md) and [N5](bugs/N5.md).

### The first fixes after c65da00, against 89bdff4

The same 96 unused seeds (from 2600000, 2600100 and 2600200), lab and checks. `new` is a73515b, which has the fixes for X1, X3, X4, O2 and W13,
and few of the later ones. A run was stopped at 300 CPU seconds, and its faults then count as never alerted. `wrong` now includes a fault
that is never alerted, so it cannot be compared with the tables further down.

```
                runs  unended  clean  wrong  due  in time  late  never  p50 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
innocent old      24        0      9     11    0        -     0      0      -        0      3      3       222     1103     75
innocent new      24        0     15      0    0        -     0      0      -        0      0      0       175      870     75
loud old          12        1      0     12   92   72.83%     0     25   1.16        1     10     15       302     1631    158
loud new          12        0      6      5   92   95.65%     0      4   0.89        0      3      3       239     1175    140
production old    48        0      1     45  852   75.47%    31    178   2.30       29     49     74       315     1494    166
production new    48        0      5     40  852   83.80%    33    105   1.68        0      2      2       254     1267    158
real-gear old     12        1      0     12  199   72.36%     7     48   3.10        4     27     41       372     2110    184
real-gear new     12        0      1      9  199   82.91%     4     30   1.41        0      0      0       325     2159    175
```

`larkfield` on 32 cores, by the outside judge. Each pair of rows was run in turn on one machine. No run had a false alert, or a missing or late outcome.

| commit | in time, of 300 | p50 s | `partial` | cores |
| --- | --- | --- | --- | --- |
| 89bdff4 | 286, 294, 287 | 3.5 to 3.8 | 31% once, else under the limit | 15.6 to 15.8 |
| c65da00 | 270, 276, 285 | 3.7 to 4.2 | 90 to 96% | 15.6 to 16.1 |
| c65da00 | 283, 285, 280 | 3.6 to 4.2 | 88 to 91% | 15.3 to 16.0 |
| 4212850 | 154, 194, 166 | 8.1 to 9.8 | 88 to 90% | 15.9 |
| with the fix for [N3](bugs/N3.md), alone | 266 | 4.2 | 89% | 15.4 |

### Two checks and a hundred fixes, against 89bdff4

89bdff4 has the localizer of c402f64. c69a81e has [today's](two-checks.md), before its [fixes](bugs/README.md). "With the fixes" is 19 commits
short of c65da00, and has none of the later ones. Each row has the same seeds in every column. These runs were not made by `make score`.

| | 89bdff4 | c69a81e | with the fixes |
| --- | --- | --- | --- |
| `production:700000-700023` without 700007: in time, of 395 | 84% | 90% | 92% |
| ... sound switches named; due faults that read healthy | 23; 7 | 2; 0 | 3; 0 |
| ... runs that fail a check other than for lateness, of 23 | 21 | 9 | 12 |
| the audit, 32 cores, seeds 811000 to 811002: in time | 28/53, 32/56, 34/55 | | 45/53, 46/56, 43/55 |
| ... false alerts; median share healthy | 0, 2, 0; 16%, not noted, 46% | | 0, 1, 0; 29%, 32%, 20% |
| `tenth-production`, the same seeds: in time, of 60; cores | 57, 56, 56; 4.1 to 4.4 | | 58, 60, 57; 5.8 to 6.0 |
| three other drills with loud faults, real processes, once each: in time, of 92; false pages | 86; 0 | 76; 0 | 83; **5** |
| `larkfield`, 32 cores: in time, of 300; `partial` | 267, 295, 295; 64% in the first, else under the limit | 298, 295, 299; 90 to 95% | not run |
| `larkfield-production`: in time; false pages | 92, 89, 87; 0 | 67, 82, 70; 1 | not run |

**The cost is in cores and coverage, most of all at full size:** nearly 40% more cores in `tenth-production`, and hardly a healthy switch in
`larkfield`. Some of the fixes also seemed to have bought time with false pages (X3 and X4, in the index of bugs). Seed 700007 is left out because
the new localizer took over 60 s of CPU for each of its simulated seconds (X1).

### Trials and two checks, against the localizer of c402f64

`new` was held back at first. It is in use now, with the fixes that are scored above: see [two-checks.md](two-checks.md).

The same 196 seeds, from 52000 up, none of them used for mending. More were started: machines were lost and time ran out, and only
seeds that both finished are counted, which leaves out some of the slowest runs. `old` is 1a4c689: c402f64's localizer in today's lab.
`new` is the commit "A switch that has just died is not called a black hole". The few commits after it were not scored; they change when
an unmirrored switch's neighbours read healthy, one notice, and how much time a weighing may take on a real machine or in a large fleet.
The `trials` sketch was not scored on these seeds. On older ones it was in time more often (93.3%) and wrong more often (8 sound switches in 96 runs).

`old`:

```
                 runs  clean  wrong   due  in time  p50 s  p99 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
failures            3      0      1    11   72.73%   1.61  never        0      1      1        98      683    163
innocent           56     26     24     0        -      -      -        0     14     14       217     1151     48
loud               19      1     17   168   88.69%   0.82  never        2     14     20       324     1678    132
production         73      1     63  1212   79.95%   1.81  never       37     57     86       315     1489    130
production/calm    22      5     13   372   93.82%   1.49  never        2      2      3       339     1951    103
real-gear          18      0     17   269   76.95%   2.38  never        5     39     59       353     1802    129
whisper             5      0      1    57   38.60%  never  never        0      0      0       270     1278     83

                   links named    1% up in 3 s   1% up in 10 s  0.01% in 60 s  node failures
failures                     -               -               -              -            243
innocent                     -               -               -              -              -
loud              72/76  94.7%  143/168  85.1%  149/168  88.7%              -              -
production       93/125  74.4%  266/314  84.7%  276/314  87.9%              -              -
production/calm   39/40  97.5%   90/101  89.1%   94/101  93.1%              -              -
real-gear         15/17  88.2%    49/62  79.0%    53/62  85.5%              -              -
whisper                      -               -               -   22/57  38.6%              -

failures, WRONG: no_false_alerts 1, notices_true 1
failures, late or partial: alerts_in_time 3, watched_after_return 1, healthy_when_quiet 1
innocent, WRONG: notices_true 17, no_false_alerts 9, alert_evidence 8, no_host_alerts 8, no_needless_pages 8, outcomes_true 3, untested_is_said 2, noise_bit 1
innocent, late or partial: notices_in_time 6, healthy_when_quiet 5
loud, WRONG: alert_evidence 12, notices_true 11, no_false_alerts 9, alert_kinds_true 8, no_host_alerts 5, no_needless_pages 5, every_alert_precise 4, alerts_precise 3, overdue_never_healthy 2, outcomes_true 1, outcomes_decided 1, never_falsely_healthy 1
loud, late or partial: alerts_in_time 13, healthy_when_quiet 11, notices_in_time 2
production, WRONG: alert_evidence 33, notices_true 28, overdue_never_healthy 26, no_false_alerts 25, no_needless_pages 19, no_host_alerts 18, every_alert_precise 16, never_falsely_healthy 9, alerts_resolve 6, no_false_all_clear 6, alert_kinds_true 4, nic_cap_kept 3, outcomes_true 3, alerts_precise 2, no_stale_alerts 2, noise_bit 1
production, late or partial: alerts_in_time 69, healthy_when_quiet 39, notices_in_time 4
production/calm, WRONG: notices_true 5, no_false_all_clear 4, overdue_never_healthy 2, no_false_alerts 2, nic_cap_kept 2, every_alert_precise 2, alert_kinds_true 2, no_needless_pages 1, never_falsely_healthy 1, alerts_resolve 1
production/calm, late or partial: alerts_in_time 12, healthy_when_quiet 7
real-gear, WRONG: no_false_alerts 16, no_needless_pages 16, alert_evidence 9, no_host_alerts 8, notices_true 7, every_alert_precise 6, no_false_all_clear 3, untested_is_said 3, overdue_never_healthy 3, never_falsely_healthy 3, outcomes_true 2, alerts_resolve 1, nic_cap_kept 1, faults_bit 1, alert_kinds_true 1
real-gear, late or partial: alerts_in_time 16, healthy_when_quiet 9, notices_in_time 4
whisper, WRONG: every_alert_precise 1, notices_true 1
whisper, late or partial: alerts_in_time 5, healthy_when_quiet 4
```

`new`:

```
                 runs  clean  wrong   due  in time  p50 s  p99 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
failures            3      3      0    13  100.00%   1.38   2.01        0      0      0       103      755    191
innocent           56     38      2     0        -      -      -        0      0      0       167      924     96
loud               19      7      6   168   93.45%   0.77  never        0      1      1       264     1328    147
production         73      4     17  1212   84.16%   1.24  never        3      1      3       245     1201    160
production/calm    22      9      4   372   97.85%   0.89  never        1      0      0       295     1624    136
real-gear          18      6      5   269   89.59%   1.06  never        0      2      3       308     1886    155
whisper             5      0      1    57   57.89%  50.76  never        0      0      0       189      917    109

                   links named    1% up in 3 s   1% up in 10 s  0.01% in 60 s  node failures
failures                     -               -               -              -            243
innocent                     -               -               -              -              -
loud              74/76  97.4%  147/168  87.5%  157/168  93.5%              -              -
production       95/125  76.0%  275/314  87.6%  291/314  92.7%              -              -
production/calm   39/40  97.5%   96/101  95.0%   99/101  98.0%              -              -
real-gear         15/17  88.2%    53/62  85.5%    55/62  88.7%              -              -
whisper                      -               -               -   33/57  57.9%              -

innocent, WRONG: notices_true 1, noise_bit 1
innocent, late or partial: healthy_when_quiet 13, notices_in_time 6
loud, WRONG: alert_evidence 2, alert_kinds_true 2, every_alert_precise 1, no_false_alerts 1, no_host_alerts 1, no_needless_pages 1, alerts_resolve 1, notices_true 1
loud, late or partial: alerts_in_time 8, healthy_when_quiet 8
production, WRONG: every_alert_precise 5, no_false_alerts 3, no_host_alerts 3, alert_kinds_true 3, overdue_never_healthy 3, alert_evidence 2, no_needless_pages 2, alerts_precise 2, alerts_resolve 2, notices_true 1, noise_bit 1
production, late or partial: alerts_in_time 63, healthy_when_quiet 40, notices_in_time 3
production/calm, WRONG: notices_true 2, alert_kinds_true 1, every_alert_precise 1, overdue_never_healthy 1
production/calm, late or partial: healthy_when_quiet 8, alerts_in_time 8
real-gear, WRONG: alert_evidence 2, every_alert_precise 2, faults_bit 1, alert_kinds_true 1, no_false_alerts 1, no_host_alerts 1, no_needless_pages 1, alerts_precise 1
real-gear, late or partial: alerts_in_time 10, notices_in_time 4, healthy_when_quiet 4
whisper, WRONG: every_alert_precise 1
whisper, late or partial: alerts_in_time 5, healthy_when_quiet 3
```

## cb4b4f25, against ce5227de, at full size

`larkfield-production`, alternately, on one virtual machine of 32 EPYC cores, by the acceptance judge. Each pair has its events moved on by 46, 92 or 138 pods. **Every run fails,** since the machine sent only 21 to 30 million probes a second. None had a false alert.
The new commit mends bugs, and was not meant to be faster.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ce5227de | 91201 | 291 | 3.8, 12.5, 15.2 | 95% | 21.0 | 18.9 | 467 |
| ce5227de | 91202 | 298 | 3.2, 8.4, 11.6 | 90% | 27.3 | 20.2 | 93 |
| ce5227de | 91203 | 300 | 3.0, 8.7, 9.9 | 84% | 30.1 | 20.6 | 11 |
| cb4b4f25 | 91201 | 298 | 3.5, 9.7, 18.8 | 92% | 25.6 | 20.3 | 115 |
| cb4b4f25 | 91202 | 298 | 3.1, 7.5, **never** | 89% | 28.6 | 20.4 | 20 |
| cb4b4f25 | 91203 | 298 | 3.4, 8.7, 12.3 | 91% | 25.1 | 20.5 | 82 |

The medians of the p99 are equal, at 8.7 s. But the new code's worst page is later in each pair, and three pairs cannot tell whether that is chance. In one run `tor-190-0` was proved and never paged. The records were not kept, so that is not traced.
In two of its runs the judge also counted about 5% fewer readings of sound switches, for a reason that is not known.

## bfdb4e34, against ce5227de, simulated

Seeds from 91300000, at a quarter of the usual number of runs. Both commits page the same number of faults in time, but for one more miss in `whisper`. The old one has three false alerts and the new one two of those ([BESIDE1](bugs/BESIDE1.md)). So few runs show only that nothing large has changed.

```
                                               runs  unended  clean  wrong  due  in time  late  never  p50 s  p99 s  healthy  sound  false  kprobe/s  kcopy/s  cpu s
production/alone/calm old                         4        0      4      0   12  100.00%     0      0   0.58   2.11        0      0      0       145      454     40
production/alone/calm new                         4        0      4      0   12  100.00%     0      0   0.58   2.11        0      0      0       146      455     39
production/calm old                               4        0      2      0   63  100.00%     0      0   0.85   6.53        0      0      0       219     1159     72
production/calm new                               4        0      2      0   63  100.00%     0      0   0.87   3.49        0      0      0       222     1185     74
production/no-mirror_limit/no-decap_limit old     4        0      2      1   63   98.41%     0      1   0.86  never        0      0      0       221     1318     86
production/no-mirror_limit/no-decap_limit new     4        0      2      1   63   98.41%     0      1   0.81  never        0      0      0       223     1331     87
production old                                    8        0      2      2  122   98.36%     1      1   1.01  11.19        0      2      2       298     1253    117
production new                                    8        0      2      1  122   98.36%     1      1   1.01  11.19        0      1      1       297     1245    117
innocent old                                      6        0      5      0    0        -     0      0      -      -        0      0      0       181      422     39
innocent new                                      6        0      5      0    0        -     0      0      -      -        0      0      0       176      412     37
links old                                         2        0      0      1    8  100.00%     0      0   1.70   2.89        0      0      0       343     1198    102
links new                                         2        0      0      1    8  100.00%     0      0   2.05   2.78        0      0      0       334     1129     99
loud old                                          2        0      1      1   19  100.00%     0      0   0.59   2.15        0      1      1       304     1460    103
loud new                                          2        0      1      1   19  100.00%     0      0   0.59   2.27        0      1      1       310     1507    105
real-gear old                                     2        0      0      1   21   66.67%     2      5   1.72  never        0      0      0       175      765     78
real-gear new                                     2        0      0      1   21   66.67%     2      5   2.51  never        0      0      0       166      729     75
whisper old                                       2        0      1      1   24   91.67%     0      2  18.67  never        0      0      0       453     1927    110
whisper new                                       2        0      1      1   24   87.50%     0      3  17.79  never        0      0      0       444     1871    112
failures old                                      1        0      0      1    4  100.00%     0      0   0.42  16.42        0      0      0       228     1722    390
failures new                                      1        0      0      0    4  100.00%     0      0   0.67  16.42        0      0      0       227     1716    380
```

## d3c6c5eb, against ce5227de, at full size

`larkfield-production`, alternately, on one virtual machine of 32 slow EPYC cores, with the faults moved to other pods in each pair. **Every run fails.** None had a false alert.
Only in the third pair did the host withhold little from both. There the new code has the better median and the worse p99, and sent 22.5 million probes a second against 29.5. [a-page-in-two-seconds.md](a-page-in-two-seconds.md#what-went-wrong) says what was changed for that.

| commit | seed | p50, p99 s | CPU-seconds withheld |
| --- | --- | --- | --- |
| ce5227de | 92011 | 5.7, never | 1,217 |
| ce5227de | 92012 | 2.9, 6.3 | 1 |
| ce5227de | 92013 | 3.2, 8.8 | 30 |
| d3c6c5eb | 92011 | 3.2, 9.6 | 365 |
| d3c6c5eb | 92012 | 7.8, never | 1,490 |
| d3c6c5eb | 92013 | 2.6, 9.6 | 18 |

## 3e76d684, against ce5227de, at full size

`larkfield-production`, alternately, on one virtual machine of 32 slow EPYC cores, by the acceptance judge. Each pair has its events moved on by 54, 108 or 162 pods. **Every run fails, and neither commit is shown to be quicker.**
The median p99 is 8.0 s against 8.5, which is inside the old range, and the host withheld more from the old run in every pair. The new code's p99 is the worse in two pairs of three. It has 5 late pages against 4, and none of the six runs had a false alert.

| commit | seed | in time, of 300 | p50, p99, worst s | `partial` | million probes a second | system cores | CPU-seconds withheld | it also failed for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ce5227de | 92031 | 299 | 3.6, 8.5, 19.4 | 91% | 24.1 | 20.1 | 164 | a rate five times too low |
| ce5227de | 92032 | 297 | 3.7, 9.7, 14.6 | 94% | 21.1 | 19.8 | 385 | an alert that stayed open |
| ce5227de | 92033 | 300 | 3.1, 7.2, 9.3 | 89% | 30.0 | 20.4 | 47 | |
| 3e76d684 | 92031 | 298 | 3.2, 9.1, 10.4 | 92% | 22.7 | 20.5 | 70 | |
| 3e76d684 | 92032 | 299 | 3.6, 8.0, 12.6 | 93% | 22.5 | 20.3 | 141 | |
| 3e76d684 | 92033 | 298 | 2.9, 8.0, 10.6 | 86% | 26.7 | 20.6 | 7 | |

The new code makes about 1.3 million more copies a second, and in two pairs sent fewer probes though it had more of the machine. Why is not traced. No simulated campaign compares these two commits.

`bash .ci/run` passed on 3e76d684 in 26 minutes, with 6,069 tests passed and 92 expected failures. A full disk spoilt one earlier run, and another was stopped at a tenth to free the machine.
