# A million NICs

**`million` has not passed.** Its last run, on 50 machines with one lost at peak, paged 296 of 300 faults in time with no false alert, and its outcomes were all in time.
But 51% of the sound switches read `partial`, and a probe cost 1.4 to 1.6 times Larkfield's cores, where the aim was 1.15. The probers' main threads were full, on hosts that withheld up to half of their time.

## The question for separate machines

`million` has 58,400 switches and needs five times Larkfield's probes, which fill 32 cores. Does anything that goes with the square of the nodes give way there:
the shuffle among analyzers, heartbeats, or the evidence that the nine cells above the pods get from all? No smaller cluster has those costs.
A prober sends at most 5 million probes a second, and with its analyzer, two localizers and its share of the lab it takes five to six cores. So the smallest
cluster has 40 edges of 8 cores, a machine for the stores and one for the API.

**The second question,** after probers became cheaper and most of [the mends](#the-mends): does `million` pass with the 49 probers that `hopsight plan` asks for, with one machine lost at peak?
And what does a probe cost there, beside `larkfield-production` on the same machines? The simulator takes 165 s and 32 GB for each second of it, and counts no message's cost.
The smallest cluster has an edge of 8 cores for each prober, three machines for the stores, one for the API and one to judge on.

## The second runs

Virtual machines of 8 AMD EPYC cores, joined by tunnels that take about 0.8 of a core on each edge. All had 49 probers and the code of bfbd491c, with seeds from 85300101. They took 253 core-hours, with the runs at Larkfield.
The probers on the machine of `analyzer-1` were killed with it, as before. From run 7 the clients went on even if the cluster was not ready at second 0; in run 8 it was.

| run, and what it had | what happened |
| --- | --- |
| 5: 49 edges, and a machine for each store | **No probe was sent.** Every prober sent all 22 parts of the topology, and began again after each timeout. One store took in 10 GB in two minutes |
| 6: that mended; 38 edges, to avoid the slowest machines | One edge's lab was not up in time, so there is no record. The median pace was 75%, and over 60% read `partial`. Others were now the slowest. The probers turned out to run at the lowest priority, below the lab |
| 7: that mended; 49 edges | The median pace was 97%, but over half read `partial` at second 30. By second 45 [the ledger was too slow for any view](bugs/MIL3.md). It was stopped at second 88, with no record |
| 8: the stores on the api nodes' machine | The first row below |

| drill, by the judge | withheld on the worst machine | in time | p50, p99, worst s | `partial` | million probes a second | system cores | cores for a million a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `million`, run 8 | 53%; the median 10% | 296 | 3.2, 10.7, never | 51%, and 2% `unobserved` | 157 | 126.9 | 0.81 |
| `larkfield-production` on 8 edges, 85300110 | 56% | 281 | 3.6, never, never | 46% | 32.8 | 18.7 | 0.57 |
| 85300111 | 21% | 300 | 2.5, 6.0, 7.4 | 22% | 39.2 | 19.3 | 0.49 |
| 85300112 | 30% | 300 | 2.5, 6.6, 9.0 | 29% | 37.2 | 18.8 | 0.51 |
| 85300113 | 37% | 300 | 2.5, 7.4, 8.1 | 29% | 37.3 | 19.7 | 0.53 |

**None passed,** and none had a false alert, or an outcome that was missing or late. Larkfield passes on one quiet machine, and failed on these. So they cannot show how much of the 51% is due to the size.
Run 8 also failed `events_ran`, since a lab ended its last events over a second late. Its record was judged without the unsampled probes to servers that are off, so `conditions_bit` fails for that event.
The whole record has 189 million rows, and the judge had not finished it after six minutes. The other four were judged whole.

| cores | run 8 | five times the mean of the four at Larkfield |
| --- | --- | --- |
| probers | 48.8 | 37.9 |
| analyzers | 31.7 | 22.1 |
| localizers | 43.1 | 27.8 |
| stores and api nodes | 3.3 | 7.9 |

That is for 157 million probes a second, against 183. The busiest localizers took 0.9 to 1.0 of a core, and were among those that hold the cells above the pods. Each of those cells gets 20 MB and 800 looks a second.
In a playback no function had over a seventh of their time, so only sending them less would help. Messages took a fifth of a prober's or an analyzer's main thread.
With 48 probers and 30 analyzers the simulator counts 109,000 messages a second, without the standbys': 30,000 shuffles, 29,000 heartbeats, 16,000 `Holding` and 14,000 orders.

## The mends

**The borders.** Their cell has one stand-in for all the leaves, so it never sees a link to a leaf as shut. The loopbacks that go on testing such a link are last seen entering the spine, and counted against the border's link to it.
They also pushed all other losses out of that test's log. Now a run that is lost whole is left out if it ends between a stand-in and another cell's switch. The spine's own cell still counts it.
In a simulation of 1,000 pods of 8 racks, 16 borders read `loss_not_located`, and none once the rule was put into the running simulation. In run 8 it was 0 to 5. Three small simulations had the same probes and alerts before and after.

**A swamped capture** now names the switches whose copies it has. If under a tenth of the captures are swamped, only those switches turn `partial`. With ten analyzers or fewer nothing changes, since most probes then have a copy in each.
With one capture of eleven held back 1.5 or 3 s, a 0.1% fault was paged in 3.4 to 4.2 s on three seeds, and 2 to 5 of 12 switches were not healthy at the end, against all 12.
My first try took the switches from the counts in `MirrorHealth`. Those are of the copies that an analyzer joins, and so name every switch.

**Shuffles** are rarer among more than 16 analyzers, by up to three times. With 49 that is 26,000 messages a second in place of 78,000, and a look waits up to 60 ms longer. Its gain in cores was not measured.
Heartbeats were left alone. To relax them between probers and the localizers that own no cell would save an estimated one core.

**The lab** finds the places of second 0's events before the drill begins, and an event no longer walks the others. Beginning those 134 took 0.2 s in place of 1.6, and ending the last 254 took 0.25 in place of 0.46. Its tables were the same bytes.

### The feed of outcomes

`benchmarks/outcome_reader.py --seconds 40 --share 0.6` lets an api node run for 60% of the time, with 140 seals a second and the views of 39 cells. With all of the time, the old code kept within 1.6 s.
The machine's load changed much between runs, so **no one change's gain is proved.**

| with | a seal's wait: median, worst s |
| --- | --- |
| the old code | 6.7, 14.3; and 4.6, 7.7 |
| pages that end after 0.4 s, rarer garbage collections, and a binary search for the sample | 4.2, 8.3; and 1.2, 3.9 |
| and sightings unpacked at once, and threads that switch every 0.25 ms in place of 1. The last was not kept | 3.5, 6.1 |
| seals decoded and sampled together, **which is what was kept** | 1.0, 3.5 |

With the second row's code, three quarters of a page's time was spent in four calls for each seal that let go of the interpreter. One is left. By itself, unpacking a view's sightings fell from 43 ms to 11.

## The first runs

Virtual machines (AMD EPYC), joined by tunnels that use their cores. Probes and copies went by shared rings. Their hosts withheld 0 to 50% of their time, a few of them over 20% in every run,
so **no difference between two rows is sure.** All had the drill's own seed, 40 probers, 40 analyzers and 80 localizers for 39 cells. Besides the drill's two kills, `prober-1` was killed with
`analyzer-1` at second 50, so all of that machine's nodes were gone for 10 s. Fewer machines were not tried.

| run, and what it had | in time | p50, p99, worst s | `partial` | sampled outcomes | million probes a second | system cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1: all three stores on one machine; each prober's own lots (below) | 299 | 3.1, 8.0, 18.3 | 18%, and 13% `unobserved` | **28% not read by the end; up to 102 s** | 149 | 98 |
| 2: the stores apart; fewer analyzers give batches up; batches shared evenly | 300 | 2.7, 7.9, 8.8 | 16% | all within 7.8 s | 156 | 98 |
| 3: own lots again; shorter pages of outcomes; nodes run before the lab | 294 | 2.6, 11.3, 12.4 | 18% | 1.8% late, up to 13.6 s | 151 | 99 |
| 4: the same, with lots drawn as they always were, **which is what was kept** | 298 | 2.7, 9.9, 19.4 | 20% | **43% late, up to 29 s** | 150 | 98 |

These are by the acceptance checks. In no run was an alert false, imprecise, lost, out of order or open too long, an all-clear false, or an outcome repeated or changed. Runs 1 and 4 lacked a reading of coverage for 3 to 4 s.
Three things limit what the records show:

- The lab began the conditions of second 0 up to 1.5 s late, and ended those of the last second up to 2.8 s late (in run 2). So `events_ran` fails in each. Run 2's other events began within 0.2 s.
- Run 1 recorded for 154 s, not 150, and the checker refused it. Its row is from a copy of the checker without those two conditions on the record's length.
- The 170 million unsampled probes to servers that are off were counted, and left out of the ground truth, so that it fitted one machine. So `conditions_bit` fails for that one event.

An edge used 4 to 5 cores and 5 to 7 GB, and sent 30 to 48 MB/s: 0.7 of a core for its analyzer, 0.9 for its prober and 1.2 for the lab. Most localizers took 0.2 to 0.4, those of the spines 0.5 to 0.7, and that of the borders 0.88 to 0.96.

`larkfield-production` then ran on the same machines with run 4's code, four at once, each judged on its whole record. **None passed.** None had a false alert or a late outcome.

| edges; seed | in time | p50, p99, worst s | `partial` | million probes a second | system cores | busiest localizer |
| --- | --- | --- | --- | --- | --- | --- |
| 8; 4101 | 296 | 2.6, 10.0, 21.7 | 5.5% | 35.8 | 17.2 | 0.50 |
| 8; 4102 | 297 | 2.4, 9.5, 14.5 | 8.2% | 36.2 | 16.1 | 0.42 |
| 8; 4103 | 298 | 2.4, 7.7, never | 2.0% | 37.8 | 15.9 | 0.38 |
| 10; 4104 | 300, but [two alerts stayed open](bugs/N966.md) | 2.4, 7.6, 9.6 | 2.4% | 41.2 | 19.3 | 0.44 |

So a million probes a second take 0.42 to 0.48 cores at Larkfield, and 0.63 to 0.66 at five times its size.

## What gave way in the first runs

**Coverage** ([MIL1](bugs/MIL1.md)). In one look at each of runs 2 and 3, nearly nine in ten `partial` ToRs had `too_few_probes`, and belonged to nine probers. A pace under about 67% turns all of a
prober's racks `partial`, and many probers were waiting for a core. Forty probers have no slack: `hopsight plan` asks for 11 at Larkfield, so about 55 here. Besides, all 16 borders read `loss_not_located` in every look, which was [traced later](#the-mends).
And whenever any one capture was 0.3 s behind, all 58,400 switches turned `partial` for some seconds. Among 40 analyzers that happens more often than among 6.

**The feed of outcomes** ([MIL2](bugs/MIL2.md)). In runs 3 and 4 the analyzers wrote their 120 seals a second throughout, and the one reader fell behind. One api process decodes every seal, and the views of 39 cells with 9,000 notices.
A page of a sample could hold 1,024 seals, while a client waits one second and then asks again. In run 1 the reader got nothing for up to 25 s at a time, which fits that.
A page now ends after 3 million lost probes. The reader then caught up each time, but run 2 was in time without it, so no gain is proved.

**A slow ledger was made slower.** In run 1 the stores' machine lost half its time, and batches became overdue. All but two analyzers had the same deadline for giving one up, so all read it at once: 164 a second, beside 44 seals.
From the fifth on, each now waits 0.6 s longer than the last. A test shows that by itself. The later runs gave up 19 to 25 batches each, against 24,500, but their stores were also apart.

**The lab.** Each event's start or end walked all 2.6 million links. It now touches its own. And a share of the lab spaced its copies as if it sent to every analyzer, which with 40 would have held each for 107 ms. It now counts those that it sends to,
so on separate machines a copy waits 8 ms, where 8 edges had 21.

## A wrong guess: that drawing lots would swamp an analyzer

A batch's owner is drawn by lot, so among 40 analyzers one should have four times its share at any moment, and every look waits for the slowest. Also there are only 1,024 shards, so probers 0, 16 and 32 draw alike.
That was the only fixed limit that the fleet passed: no number, message or request to etcd overflowed.

| way | readings in which a capture was behind | |
| --- | --- | --- |
| 1,024 shards | 5 of 139 | kept |
| each prober its own lots | 12 of 138; 5 of 147 | |
| shared evenly | 4 of 149 | its run was the best, but it is one run; and a lost analyzer moves 2.3 probers' batches, not one's. The code is in ab700573 |

## Building the fabric

| | before | after |
| --- | --- | --- |
| loading the 81 MB topology file, in CPU-seconds; one run each, side by side | 44 | 20 |
| builds on one edge before its nodes start | the lab's, and then one in each process, of 1.4 GB | the lab's, and beside it one for all |
| an analyzer's tables for 39 cells | 6.5 s | 4.9 s |
| dividing its mirrors' health among them, twice a second | 9 ms | 1.4 ms |

The garbage collector took 12 s of the 44, and a search of each switch's ports for each of its ports about 5. A process reads the built fabric in 0.2 s. Give `hopsight fleet plan` a `--starts-in` of 90 or more.
