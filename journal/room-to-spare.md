# A prober that is short of CPU

A prober compares every loopback's payload, however short of time it is, so `healthy` holds for corruption too. That costs it 27 ns a probe.
Thinning some racks to keep the full rate for the rest worked in simulations and **not on real processes, so it is only [a patch](patches/thinning.patch).** A prober that is late now makes that up to its suspects.
The lab is 8% cheaper, and a large fleet sends under half as many loopback top-ups. **Together those about pay for the payloads, and no more: a machine that was a fifth short before still is.**

## The problem

`larkfield-production` passed on 32 fast cores, and failed three runs of three on [a slower machine](scoreboard.md). There the probers sent 28 to 34 million probes a second of the 43 that `healthy` takes, and 72 to 89% of switches read `partial`.
And a prober that was short of time [read only one payload in eight](full-plan.md), though every loopback counted towards `healthy`.

The measurements are of an eighth of that drill (`benchmarks/eighth/`, with all 16 borders), on a 2.1 GHz Xeon whose other cores were all busy.
*Replayed* figures are of three seconds of one prober's real rounds, taken through the writer, the lab and the reader, with old and new code at once on one core. Stages that had not changed then agree to about 3%.

## Payloads

Skimming is deleted, with the NIC's word on checksums that it relied on. **The lab had flattered it:** it vouched only for payloads that were whole, so a corrupted one was always compared, and no drill could show the fault.
With a wire that vouches as a real NIC does, the old prober missed the first 5 of 1,781 changed payloads in the new test. It compared all after the first that it found.

| option | ns a probe, or for a loopback | why not |
| --- | --- | --- |
| **compare all** | reading takes 64 a probe, against 36 | chosen |
| skim only boosts and top-ups, and trust the baseline | would save about 10, by arithmetic | a ToR with shut uplinks, or a thinned one, passes on its top-ups |
| count only the compared ones | | no ToR would be healthy while its prober skims |
| a digest | | only the checksum is worked out by a NIC, and this corruption keeps it. Any other digest reads the same bytes |
| smaller payloads | | bit errors go with a packet's length |
| loads that do not cross a cache line | in C, 135 to 144 a loopback against 158 to 166; replayed, no change | no gain in the prober |
| huge pages for the rings | in C, 155 to 165 against 158 to 166 | no gain |
| fetching the next frames while replies are matched, in lots of 512 or 2,048 | replayed, reading took 91 and 93 a probe against 91 | no gain |
| fetching further ahead; into the first cache; not at all; four streams; without keeping | in C, 160; 169; 208; 139; 298 | none is clearly better than aligned loads |

In C, 19 lines take 60 to 75 ns from the third cache and 126 at best from memory. The prober takes 113, so this stage is at its floor. No NIC would leave payloads in the core's own cache: a slice brings home 14 MB of them.

## Thinning

Simulated for 32 s with the pace held, one run each, seed 85200001. The figures are means from second 11, of all 1,514 switches, including those that are rightly `partial`.

| pace | all racks alike | thinned | thousand probes a second, thinned |
| --- | --- | --- | --- |
| 96%, the lean pace | 2.4% `partial` | the same | 4,700 |
| 92.5% | 7.9% | the same | 4,660 |
| 91.5% | | 13% | 4,330 |
| 85% | 76% | 29% | 4,080, against 3,890 |
| 70% | | 61% | 3,510 |

The racks that keep their rate also keep their top-ups, which is why the total is 5% higher at the same pace. The localizer had ordered none once a quarter of a cell's racks were short; it now measures them against the racks that pass.

**What it costs.** A thinned rack's faults are found later. By arithmetic, for loss of 0.1% in one class and one direction:

| share of the lean pace | no drop in 7.6 s, with all alike | thinned: in a thinned rack; over all racks |
| --- | --- | --- |
| 90% | 0.035% | 0.5%; 0.13% |
| 70% | 0.2% | 0.5%; 0.38% |

Those racks read `partial`, so no promise is broken, but a starved fleet's slowest pages may come later. With a floor of a half, a quarter fewer racks would be thinned, and 1.2% of their faults missed.
The five faults of each run above were paged within 4.2 s; they are too few to show the tail. The same racks are thinned each time, since taking turns would leave none with a whole window.

Two smaller changes also apply only to a prober that is short of its core.

- **A late round of follow-up has more for the suspects,** up to twice. A round that came early had been cut down and one that came late not made up, so with rounds at 0.2 and 1.8 of their time the suspects got 60% of what was ordered.
- **The pace comes back sooner.** In a drill whose host withheld most of the machine for a minute, it took 23 s to rise from 20 to 93%. Its steps now grow while it is never late, and a model of it takes under 8 s from 25%.

### On real processes

Drills of 60 s with 34 faults, on seed 85200015. The prober had one core, of which another process took an eighth, and the rest had five. The runs followed each other, and the machine's speed drifted by up to 8%. All fail the judge for `partial`.

| the prober | million probes a second | sound switches not healthy | p50, worst s | late pages |
| --- | --- | --- | --- | --- |
| without thinning and the two smaller changes | 4.68 | 30% | 4.4, 13.8 | 1 |
| with them, and late rounds larger for all follow-up | 4.39 | 46% | 4.2, 13.8 | at least 4 |
| ... and [thinning before it gives up time](patches/thin-before-losing-time.patch) | 4.08 | over half | 5.3, never | at least 4 |
| that, with late rounds larger only for the suspects | 3.66 | 57% | 3.2, 7.5 | 0 |
| **as in the patch:** the same without that patch | 4.39 | 38% | 2.8, 8.1 | 0 |

In four earlier pairs all the processes shared three or four cores, and the new code was that of the second row.

| seed; how they ran | million probes a second, old and new | not healthy | p50, s | worst, s |
| --- | --- | --- | --- | --- |
| 85200011; side by side, at 40% of the plan | 2.01, 1.90 | nearly all | 7.7, 5.5 | never, 10.8 |
| 85200012; in turn | 4.07, 3.87 | 68%, 57% | 3.2, 3.5 | 5.9, 7.7 |
| 85200013; side by side, on 17 pods | 2.63, 2.34 | 69%, 72% | 6.3, 4.2 | 6.9, 12.5 |
| 85200014; the same, with the cores swapped | 2.53, 2.21 | 69%, 71% | 4.2, 3.7 | 7.9, 7.0 |

Two last pairs differed only in thinning, and took turns as in the first table. Something else took a part of the prober's core in the first run with it.

| seed | million probes a second, without and with | not healthy | p50, s | worst, s |
| --- | --- | --- | --- | --- |
| 85200016 | 4.72, 3.99 | 47%, 49% | 4.1, 3.5 | 10.1, 9.9 |
| 85200017 | 4.98, 4.99 | 18%, 11% | 3.3, 2.9 | 11.2, 10.5 |

At full size, on a host that withheld 500 to 1,700 CPU-seconds, three runs with thinning had 96 to 98% `partial`.

**So the cliff stayed on real processes, and the new code sent 5 to 15% fewer probes in all pairs but one.** Thinning was taken out. Why it failed is only partly known.

- A real prober that is short keeps losing time, which is taken from all of its racks. The pacer goes below 92% only once that has begun. The patch sheds sooner, and then sent far fewer.
- Its pace wanders by ten points, so the edge of the thinned racks moves, and a rack that was thinned in the last 9 s is not healthy.
- Racks that are a little short call for top-ups, and a loopback's costs over twice what a probe of the baseline does. In two short pairs, larger late rounds raised those from 94,000 a second to 189,000, and from 86,000 to 124,000.

The next step would be an edge that moves slowly, with the thinned racks' rate taking up each swing of the pace, and no top-ups for a rack until it has had a whole window at the full rate.

## Fewer and cheaper probes

| change | measured | before | after |
| --- | --- | --- | --- |
| the lab hands replies to a ring in runs, writes a cell's first line in one instruction, and vouches for none. The last was not timed | replayed, ns a probe | 20.5, 20.1, 19.8 | 13.1, 13.1, 12.9 |
| the congestion that all hosts' ports share is tried on vectors, and a run of clear packets needs no division | replayed, forwarding | 153, 148, 148 | 143, 138, 138 |
| a loopback top-up waits a second for the boost of its route | simulated, thousand a second, on two seeds | 157, 135 | 61, 57 |

The replayed bytes, rows, ground truth and dice had the same digests before and after.

Each lost loopback had called for a boost of its route and, before that arrived, for a top-up of each of its five ToRs. [An earlier try](full-plan.md) ended the test's window before the loss, which still left it short. This one counts the boost in advance.
`partial` was 2.6 and 4.8%, against 2.4 and 4.5%. Letting the racks' top-ups wait too saved only 2 to 7% of the follow-up to racks, and gave 2.4 and 5.6%.

## At full size

One run of `larkfield-production` with all of this, but late rounds larger for all follow-up, seed 85002, on 32 EPYC cores from which the host withheld 108 CPU-seconds, **passes the judge.** No older commit took turns with it.

| million probes a second | `partial` | in time | p50, p99, worst s | probers, lab, system in cores |
| --- | --- | --- | --- | --- |
| 42.6 | 4.3%, where 5% fails | 300 of 300 | 2.4, 5.6, 9.0 | 7.4, 7.4, 17.6 |

The pace fell to about 90% during the fault at a border and while a prober was away, so little was thinned. No full-size run has been made on a machine that is short throughout.

## The distance from the floors

A cache line takes this machine 4 ns to stream and 6.6 to read from memory.

| stage | lines for a probe | floor, ns | now, replayed |
| --- | --- | --- | --- |
| write and send | 2.9 | 12 | 52 |
| compare payloads | 4.3 | 28 | 27 |
| list, read and match a reply | 2.3 | 15 | 41 |
| look for losses, clear and report | 0.6 | 4 | 15 |
| Python, in a drill | | | 37 |
| the lab: forwarding, and making copies | 2.9 | 19 | 145 |
| the lab: sending replies and copies | 2.8 | 11 | 61 |

Apart from the payloads, the time goes to instructions, and no line of source has over 2.5% of it. A third of the lab is for the 2.4% of probes that are marked.

**Why one prober stops near 6.5 million a second.** That is the default `max_rate`, and about what one thread can hear. At 4.8 million the main thread ran for 0.64 of a core and the sending thread for 0.34.
On a busy machine Linux also woke the sender on the main thread's core in half of 20 samples, so the main thread was queued for another 0.23. More needs a second thread that reads replies, or a second prober.

## Wrong guesses

- **That the tests for `healthy` could do with far fewer probes.** With this drill's background loss, perfect foresight would need about 35 million a second, against 41 at the lean pace.
- **That the allowance for follow-up cut the suspects' probes.** Its least is 1.8 million a second for each prober, and they take 0.05 and are served first.

## Not built

- Two slices for each return to Python, which might save 0.05 of a core in each prober.
- The lab's copies with shared tails, for about 8 ns a probe.
- Checking a loopback's layers on vectors. That needs five gathers, which are slow on AMD's cores.
