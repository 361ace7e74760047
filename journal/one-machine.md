# All of Larkfield on one machine

A busy prober sheds racks' probes and loopbacks alike, in small steps. Each lost probe's boost makes up for it, so ToRs read healthy on 70% of the plan.
A large fleet makes a fifth as many false suspects, works in rounds twice as long, and no longer loses orders on their way to the probers.
With the lab's cheaper packets, `larkfield` and `larkfield-day` pass on 32 cores. `larkfield-production` still fails, with 297 to 300 of 300 in time and at best 12% `partial`.

## The question for a machine of 32 cores

Where do the probes, the copies and the cores of `larkfield-production` go, and which of them does the promise need?
The drill fills 32 cores, so it takes one such machine with nothing else on it. All runs here were on two virtual machines of 32 AMD EPYC cores, on shared rings, with the lab beside the system.
Each figure is of one run, most with a tracer on. Their hosts took 0 to 1.5 cores, which changes the probes that fit by up to a quarter. So **few changes could be measured by themselves.**

| millions a second | at e90436e4 | afterwards | what needs them |
| --- | --- | --- | --- |
| large, to racks | 15.3 | 17.9 | `healthy` needs 14.7 if nothing is lost; the promise, 24.2 |
| large loopbacks | 1.4 | 5.8 | `healthy`, and bit errors on a ToR's way up |
| racks' boosts, and top-ups | 3.7 | 4.6 | 1,500 background losses a second; a fault at a border nearly doubles those |
| routes' boosts | 0.3 | 1.4 | |
| the census | 0.6 | 0.6 | given; it makes 7 of the 11 million copies |
| other marked probes | 0.33 | 0.37 | open alerts take under a third |

The lab took 9.1 cores, probers 4.9, analyzers 4.8 and localizers 4.5, of which standbys 1.7. **A fifth of the machine was idle, with 43 threads runnable.**
About four cores stayed idle in every later run. Kept to 25 cores, the drill used all of those. The likely cause is that Linux stops looking for an idle core when 85% are busy; that was not proved.

## Why nearly all read `partial`

The pacer took a large probe for four small ones, which is so on UDP and not on rings. At its sparing pace, racks kept 63% of their probes and ToRs 16% of their loopbacks. No ToR could pass its
third test, and bit errors on the way up waited 5 s for a first drop. Once sparing, it stayed so while its load was over 92%, which on a full machine is always.

Even the whole plan leaves a test room for only two losses, and background takes 0.5 to 1.3 from each of a ToR's four. That fits the 13 to 22% on separate machines, which were not run again.

A test needs 6,250 probes, and 2,000 more for each loss. So:

- A rack's first boost is 2,125 probes, where it was 1,875. It makes up for its loss.
- A route's boost counts for the ToRs on it, but only as much as makes up for its loss, since it is all one flow. Its own losses count too.
- The window may end before one loss of the last second, whose boost is under way.
- Top-ups look a second ahead, and go on down to 60% of the plan. Marked watches, which could serve 14 switches of 12,000, are left to mirrors and silent racks.

In the simulator at the lean pace, 1.5 to 6% of `tenth-production`'s ToRs were then `partial`.

**The price.** A test whose length depends on its losses errs more often. This is the chance that the promised loss passes one, if the search never finds it, from two million draws of a model of one rack:

| share of the needed rate | before | now |
| --- | --- | --- |
| all | 0.02% | 0.01% |
| the lean pace: 75% before, 70% now | 0.16% | 0.19%; 0.27% in the shorter window |
| 61%, the least that passes | 0.24% | 0.44% |

The check aims at 0.25%. And at 70%, a fault in one class drops no probe in time once in 630, where the promise says once in 10,000; at 75% that was once in 1,000.

## Why faults were late

| cause | what was done | gain |
| --- | --- | --- |
| Probers dropped most orders that held a marked boost ([SCALE1](bugs/SCALE1.md)) | The boosts are sorted first | Marked boosts sent: 9,000 to 42,000 probes a second. First drop to suspect, p99: 7.1 to 3.0 s |
| A run's last probe may have lost all later copies to a policer, so one bad link made strong suspects of its whole route, which filled the pod's six places | Only the two hops at the last copy count towards a strong suspect | With the noise cap below: false strong trials at a time, 7.9 to 2.7-3.9 |
| A lost run of four loopbacks counted four times. A leaf's proved fault kept making suspects of its pod | Counted once; a proved fault is allowed for on all ways; a proof withdraws the suspects beside it | Together: 21 to 7.9 |
| A fault that began slowly became its ToR's noise, and was never suspected | That noise is capped | The same fault still took 11.3 s once, for want of boosts |
| A suspect was cleared by a count that spanned an analyzer's death, or a gap between outages | It is counted once more | Not seen again |
| Background had used up a rack's boosts before its fault began | Eight more are kept for chains | Not enough: at seed 8307 a small congested rack's fault never got a trial |
| A late prober sends each 10 ms at once, so its probes meet few of the 2 ms outages | Nothing. **Outages are now the latest faults,** with bad links between two cells | |

## A false page

At seed 8307 a leaf had outages of 2 ms. A ToR below it was paged for their link, and resolved 0.8 s later. All the probes that the page listed were lost in one millisecond.
The analyzers tell outages apart by the steps at which probes were *planned*, and a late prober sends five steps at once; so one outage most likely counted as several.
From busy probers, outages now name a link only if its losses fall in four different quarters of a second. That mended this case, and not the count.

The count was mended later. Each wire now writes into a train the time at which it really left, and `Heard.late_steps` tells the analyzer how late each step was.
Two lost runs are one event if they were planned within 1 ms, as before, or if catching up brought them within 2 ms. A run that left after a pause no longer shows that "the next flow was spared".
Timing each slice from outside was not enough: a prober that loses its core *inside* a send also sends several steps at once. Real times alone would not do either, since a step that is 0.25 ms late would split one event in two.
**The rule of four quarters stays.** An event is counted in each round, and a switch's probes come from the rounds of several probers, so one outage can still count once for each.

## Cores

| change | effect |
| --- | --- |
| follow-up rounds of 80 ms, shuffles of 30 ms, passes of 80 ms | localizers 4.3 to 3.5 cores, analyzers 5.0 to 4.5; alerts no later |
| probers at a nice value of -5 | 24.8 to 27.1 million probes a second; their median delay 119 to 42 ms |
| routes' boosts of 2,500 in chains, in place of one of 4,000 | not told from noise |
| standbys open no weak or quiet trial, and read every 160 ms | not measured alone |

## Failed attempts and wrong guesses

- **Open alerts and false suspects as the main cost.** All marked probes beyond the census make only a third of the copies.
- **A fixed pace of 82%.** The probers sent 24 to 26 million a second and gave up the rest of the time, so the census fell to 70% and p50 rose to 3.4-4.7 s.
- **A core of its own for each prober** did no more than a priority. **Runs of 12 loopbacks** cost no less than runs of 4.
- **Back-pressure in place of the analyzers' priority.** With equal priorities they fell 0.1 to 0.4 s behind at 0.72 of a core each, and every switch read `mirror_lossy`.
  The probers slowed down, and 33 of 33 faults were in time, with a p50 of 3.7 s. So both are kept; without root the other processes step back instead.
- With half of the machine taken by its host, the pace fell to 1% and 18 of 89 were in time. Nothing here holds that.

## The runs

By the acceptance checks. Only seed 8307 had a false alert.

| drill, and what it had | seed | in time | p50, p99 s | `partial` | million probes a second | system cores |
| --- | --- | --- | --- | --- | --- | --- |
| `larkfield-production`: even shedding, fewer suspects, longer rounds | 8302 | 298 | 2.7, 8.1 | 82% | 21.5 | 15.6 |
| ... the lab's cheaper large probes; the probers' priority | 8303 | 298 | 2.9, 8.9 | 36% | 26.5 | 17.7 |
| ... boosts in chains, which made SCALE1 worse | 8305 | 297 | 2.9, 9.1 | 24% | 28.1 | 16.9 |
| ... SCALE1 mended; the lab's quick way past lossy switches; six of its workers for each prober | 8306 | 300 | 2.8, 5.9 | 12% | 30.6 | 17.5 |
| ... four workers, as by default; gentler falls, cheaper standbys; its host took 1.1 cores | 8307 | 298, and **a false page** | 2.9, 9.2 | 24% | 27.8 | 17.3 |
| the first 60 s of that, on 25 cores | 8308 | 88 of 89 | 2.8, 11.8 | 44% | 25.4 | 15.2 |
| `larkfield-day`, as for seed 8307: **passes** | 8309 | 30 of 30 | 2.4, 6.0 | 0.5% | 31.4 | 16.7 |
| `larkfield`, as for seed 8303: **passes** | 8304 | 300 | 1.8, 3.5 | 0.04% | 28.3 | 13.6 |
| the first 60 s of `larkfield-production` at e90436e4 | 8300 | 89 of 89 | 2.7, 9.8 | 96% | 21.3 | 15.1 |
| the same with `probing.experiments` | 8300 | 37 of 89 | 15.0, never | 98% | 18.6 | 16.5 |
| ... and again at 4bb89d09; its analyzers were up to 1 s behind | 8300 | 69 of 89 | 6.0, never | 91% | 20.8 | 19.0 |

The settings were chosen on these runs. All the seeds of a drill have the same faults, so none of them is a test on new ones.

**`benchmarks/cell_owners.py` at full size gave no result.** After five minutes it had written no record, where the drill takes three and a quarter. A scenario with a cut sends every
message through the drill's own relay, and that process was at 1.5 cores while a third of the machine idled. That is the likely cause; it was not traced.
`half-production`, the two `tenth` drills and `million` were not run, nor was any drill without root.

## The second question for a machine of 32 cores

Why does a fifth of the machine idle, which test does each `partial` switch fail, and does the drill pass on 26 cores with faults that nothing was tuned on?
Only the whole drill shows these, and it needs one machine of 32 cores with nothing else on it. [Sending evenly on a full machine](even-sending.md) has the answers.
