# Room to spare on a full machine

While a drill fills a large machine, its probers, its lab and its other nodes keep to separate cores, which fits about a fifth more probes.
A prober's sending thread runs as soon as it wakes, and a late prober sheds only while it is losing time.
`larkfield-production` then passed on 32 and on 25 fast cores, and `larkfield-day` on 25. Its p99 is 5.1 s on 32 cores, but 6.8 s on 25.

## The question for a machine of 32 cores

`larkfield-production` fails its coverage check while 3.6 of 32 cores idle and its threads wait for a core a quarter of the time. Which way of scheduling gives those cores back,
what are the marked probes beyond the census spent on, and does the drill then pass on new faults, also on 25 cores? How Linux places 70 busy threads on 32 cores does not show on fewer.

## Method

One virtual machine of 32 AMD EPYC cores, on shared rings, with the lab beside the system. Each figure is of one run unless it says otherwise.
**That machine is about a third faster than the 2.1 GHz Xeon on which the drill had failed,** and the Xeon was not run again here. The EPYC sent the whole plan with 7 cores idle.
So a slower machine had two stand-ins: 23 to 25 of its cores; and all 32 with 290 pods in place of 200, the *heavy* drill. Only the second leaves cores idle as the Xeon did.
The probers, analyzers and localizers were made cheaper in the same hours, so runs of different commits also differ by that.

## The idle cores

The way of scheduling was changed every 1.3 s on a running heavy drill, in random order, with the pace fixed above what fits. Millions of probes a second, each the mean of five to nine turns; compare only within a column.

| the lab has the probers' priority, but in the first row | first run | second | third, with 2 workers for each prober and not 5 | fourth |
| --- | --- | --- | --- | --- |
| as before | 35.4 | 39.5 | 37.7 | 37.3 |
| that priority alone | 35.8 | 40.9 | 39.7 | |
| short turns for probers, long ones for the rest | 35.3 | | | |
| `SCHED_BATCH` for the rest | 37.6 | | | |
| a core for each prober | 40.2 | 41.6 | 45.0 | |
| 9 or 10 cores for the probers together | 41.3 | 43.0 | 41.6 | 44.1 |
| analyzers and localizers apart from the rest | | 40.9 | 42.2 | |
| **a core for each prober, 13 for the lab, 11 for the rest** | | **45.1** | **47.5** | **46.2** |
| idle cores, in the first row and the last | | 4.7, 1.9 | 6.5, 2.8 | 5.2, 1.8 |

So the gain is 14 to 26%. [An earlier try](even-sending.md) found 0 to 5% on 26 of 32 cores, where the machine as a whole is never full. That Linux stops looking for an idle core on a busy machine fits all this, and is still not proved.

Fixed shares would starve a drill of another shape, so `hopsight_lab/cluster/cores.py` deals them out each second by what each part uses, and only while the machine is full.

- **The other nodes need slack.** With their use weighted 1.05, the heavy drill sent 43.5 million, but localizers were behind 12% of the time and p50 was 2.9 s. With 1.2: 40.2 million, never behind, 2.5 s. The second run had other changes too. It is 1.12.
- **Stolen time counts as used.** With 3 to 9 cores taken by the host, the processes' own time was under the bar for a full machine, and 27 million were sent. That case was not met again.
- **Two lab workers for each prober** cost 222 ns a probe where five cost 255, in the heavy drill. The drill itself went from three to two, which was not measured alone.
  With the probers' priority, 1 to 5% of probes waited over 20 ms for five workers and 59% for two, where over 90% had.

## The collapse near second 90

In the Xeon's run, 57 to 72% of switches read `partial` for 15 s. Two things met there: a fault at a border from second 80, and seven profilers that ran from about 88 to 112. Their shares were not told apart.
A border's fault doubles the racks' boosts, which is 3.5 million probes a second. Two rules made that worse. Neither change was measured by itself.

- **Top-ups were measured against the median rack.** In such a fault that one has had a boost, so all the others seemed short. The measure is now the lowest quarter. They still take 1.2 million a second over a minute that has such a fault.
- **A late prober shed until it had caught up,** to 44% at worst, where `healthy` needs 62 to 64%. Late probes count as much as any, so it now sheds only while it loses more time. Between 70 and 67%, where the short zigzags go, its steps are one point.

With a fault at a border, the worst reading (one was taken every 5 s) is now 4% `partial` on 32 cores and 9% on 25. The heavy drill still had 33 to 72%.

**The cliff stays.** A test needs 6,250 probes in 8.5 s, which is 750 a second with the hosts that are off, and the lean pace sends 850. So a cleverer test could save about a tenth at most.
Starving some racks to keep the rest healthy was not built: at half the rate, 4% of their faults in one class would drop no probe in time, against 0.3% if all give up a tenth.

| millions a second, in a minute with a fault at a border, at 87% of the plan | |
| --- | --- |
| large, to racks; large loopbacks | 20.6; 6.7 |
| boosts and top-ups: to racks; to single NICs; loopbacks | 6.0; 1.0; 1.5 |
| the census | 0.61 |
| other marked probes | 0.38 |
| ... of which ordered for likely pages; weak suspects; open alerts | 0.20; 0.07; 0.07 |

## Outages that take their copies

One fault in the drill is a ToR with outages of 2 ms that also eat its copies. In a starved run it was [never paged](bugs/SCALE2.md). A drill of 60 s with 23 of those among 89 faults, on 23 cores:

| | of the 23: late; median s | all 89: within 6 s | share of the time that trains cover | million probes a second |
| --- | --- | --- | --- | --- |
| before | 1; 4.5 | 80 | | 31.6 |
| four times the loopbacks, to witness the mirror | 6; 4.3 | 79 | | 30.4 |
| that, and witnesses by when they really left | 1; 3.7 | 86 | 53% | 29.1 |
| that, and the sending thread goes first | 0; 2.9 | 89 | 55% | 31.5 |
| without the loopbacks, and a late slice takes 70% of its time, not 45% | 0; 2.5 | 88 | 69% | 29.5 |

The witnesses and the sending thread were kept; just those two were not run on this drill. With the wider spread, `partial` peaked at 40% against 8%.

## Failed attempts and wrong guesses

- **More loopbacks as witnesses.** About 1% of all runs seem cut short there, probably since their copies are late, and the test allows a quarter of the fault's own 1%. No number of loopbacks passes it.
- **Forgiving repeats at one NIC.** A faulty rack of 8 to 10 NICs can lose 25 probes before it is a strong suspect, since repeats at a NIC count for little.
  A margin of three times the mean, or of one more loss, made suspects 0.1 to 0.2 s sooner. But false strong suspects doubled or tripled, and took the marked probes: from suspect to page, p90 went from 2.0 s to 2.7 and 2.6.
  **The fleet's 384,000 marked probes a second are all in use,** and two thirds of the strong suspects are sound. The tail is to be had there.
- **A stalled localizer,** read from a gap in a trace, was a filter that had hidden the lines.
- **A cheaper lab:** [3%](lab-speed.md#a-second-pass-which-gained-3).

The Xeon's six wrong outcomes in 18 million were all marked probes with a late reply, called `network_timeout`. That fits one lost copy each, which [the manual](../docs/outcomes.md) allows for; the check allows 188. Their copies were not traced.

## The runs

By the acceptance checks, each with new faults. All pass, with no false alert.

| drill | cores | seed | in time | p50, p99, worst s | `partial` | million probes a second | system cores | busiest localizer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `larkfield-production`, with only the separate cores, the lab's changes and the top-ups | 25 | 9813 | 300 | 2.8, 7.1, 7.8 | 0.8% | 32.6 | 14.7 | 0.47 |
| `larkfield-production` at c8cd767e | 25 | 9814 | 300 | 2.5, 6.8, 8.2 | 1.1% | 32.1 | 14.5 | 0.37 |
| the same | 32 | 9815 | 300 | 2.2, 5.1, 6.0 | 0.4% | 36.1 | 15.2 | 0.38 |
| `larkfield-day` at c8cd767e | 25 | 9816 | 30 of 30 | 2.0, 6.3, 6.3 | 0.1% | 33.3 | 13.0 | 0.26 |

In the first, one cell read `unobserved` for one reading at second 41; that was not traced. Two of the four heavy runs with changing schedules had one fault of 129 late. One took 10.2 s, in a rack of 8 NICs; the other's record was lost.
