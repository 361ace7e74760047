# What the probers send when they are short, or when one fails

A failed prober moves only its own racks, and the others keep the pace that `healthy` needs. A busy prober's sending thread always has its next slice in hand, so it meets more short outages.
A large fleet's prober that is late sheds its top-ups first, and its baseline no further than 60% of the lean pace.
**On a starved machine it sends 10% more probes, but pages come hardly sooner on average, and a probe is no cheaper. The plan is still 41 million probes a second, where the aim was 36 to 38.**

## How it was measured

Unless it says *simulated*, each run is a drill of 50 s on real processes, with an eighth of `larkfield-production` (`benchmarks/eighth/`): one prober, 1,250 racks, and 24 of that drill's faults, moved by the seed.
The allowance of marked probes was 100,000 a second. The seeds are 92200003 to 92200045, and the old code is `13ea9ffc`. Old and new ran side by side, or in turn, on EPYC cores.
No run had a false alert.

*Slow* is four cores from each of which a real-time process took 35%, in turns of 2 ms. An eighth then sends 2.2 to 4.2 million probes a second of its 5.1.

**The machine was crowded, and that is the largest effect in every table.** Other work took a varying share of the same cores, and the same code differed by 1.5 s at the median from one run to the next. Small differences below are not evidence.

## Why a prober stays late

The guess was that it sheds too little, and that every repeat and boost waits out its 0.25 s. Neither held.

- **Lateness alone delays no follow-up.** A round of follow-up goes into the next slice, however late that is. On three cores, a prober that was 0.13 s late paged in 2.92 s on average, and one held at 60% of its pace, and never late, in 2.94.
- **Shedding does not end the lateness.** About 0.17 of a prober's 0.8 cores is the same at any pace. On two cores its main thread ran for 20% of the time and was queued for 73%, and it was still 0.24 s late at a pace of 30%.
- **So the pacer went on down,** to 12%. Below 29% it also cut boosts and orders. That is what lost pages.

| two cores, two seeds | million probes a second | p50 s | not paged in 10 s, of 48 |
| --- | --- | --- | --- |
| old | 1.3 | 7.5 | 10 |
| the pace held at 30% | 1.3 | 5.3 | 2 |
| the pace held at 50% | 1.8 | 4.9 | 2 |

- **Top-ups fed on themselves.** The first step of shedding cut an allowance that was not used up. A prober that lost 5% of its time left every ToR a little short, and on three cores its loopbacks of follow-up doubled, to 0.5 million a second. Each costs three probes to hosts.

## What is shed now

`prober/pacer.py` decides it all. Each step needs lateness at two reviews in a row.

| step | when |
| --- | --- |
| top-ups, down to none, and most short zigzags | over 0.04 s late, and losing more time |
| the baseline, by 1% to the least pace for `healthy`, and then faster | as before |
| nothing more: the prober sends what it has time for | at 60% of the lean pace |

Marked probes still give way to analyzers that lag. A small fleet's pacer is unchanged, since there a narrow wire is the likelier cause, and shedding does cure that.

These six pairs are of the code as it is, on three cores each, side by side, with the cores swapped for each seed. The new code sent more, and met more outages, in every pair.

| 144 faults each | million probes a second | `partial` | outages met | mean s | the slowest three, s |
| --- | --- | --- | --- | --- | --- |
| old | 3.57, 3.29, 3.75, 3.42, 3.62, 4.30 | 84% | 45% | 2.89 | 6.7, 6.8, 9.3 |
| new | 4.01, 3.71, 4.03, 3.87, 3.88, 4.62 | 64% | 55% | 2.76 | 4.7, 5.4, 5.7 |

### Aiming at a short delay: taken out

With [a patch](patches/aim-at-a-short-delay.patch), a prober that cannot reach `healthy` sheds 6% at each review until it is under 0.08 s late. The runs below seemed to favour that, within their noise, and it was in for an hour.
Then, at full size on 32 slow cores, the probers sent 22.5 million a second against the old code's 29.5, and first drops came later. That is about the floor: on a full machine a prober is a little late at any pace.
That pair had other changes too, so the patch is the likely cause and not a proved one. From here on, *all changes* include it.

| change | cores | each run's p50, s | worst, s | `partial` |
| --- | --- | --- | --- | --- |
| old | slow | 4.5, 3.0 | 7.5, 6.9 | over 90% |
| the floor, and top-ups first | slow | 3.3, 3.7 | 6.2, never | over 90% |
| ... and aiming at a short delay | slow | 3.0, 3.5 | 4.2, 7.3 | over 90% |
| all changes but that aim | slow | 3.5, 5.1 | 6.6, 10.1 | over 90% |
| all changes, beside those | slow | 4.2, 3.3 | 7.9, 7.2 | over 90% |
| old | slow | 3.8, 2.6, 4.1, 2.4 | never, 8.6, 8.8, 6.1 | 76 to 94% |
| all changes, beside those | slow | 3.6, 3.1, 3.4, 2.7 | 7.3, 5.8, 6.5, 9.1 | 66 to 90% |
| old | slow, and far more crowded | 6.7, 7.9 | 11 of 48 over 10 s | 99% |
| all changes, beside those | the same | 6.0, 8.9 | 15 of 48 over 10 s | 99% |
| old | 4 | 2.2 | 4.0 | 14% |
| the floor, and top-ups first, beside it | 4 | 2.4 | 5.4 | 4.7% |
| old | 4 | 2.4, 2.4 | 4.9, 6.2 | 14%, 5.7% |
| all changes, beside those | 4 | 2.5, 2.3 | 4.2, 4.1 | 15%, 1.8% |

In the first two of the four slow runs with all changes, the thread got its slices 10 ms earlier still.
The median lateness on slow cores fell only from 0.24 s to between 0.11 and 0.22. In a model whose work all goes with the pace, it is under 0.1 s.
So a starved prober is still about 0.2 s late for good. On a machine with room for only a quarter of the plan, the floor sent a quarter more probes and saved no page.

## Sending evenly

A busy prober sends in steps of 2 ms, so that its probes meet every outage of 2 ms. The times at which they really left showed that they met 55 to 78% of them on four cores, and 40 to 48% on slow ones.
The sending thread got a slice only when it had finished the last. So it fell silent whenever the main thread was held up, and then sent its next slice in 45% of the time.

Now it gets each slice 19 ms early, not 9, and hurries a late one only if the next is already waiting. That adds 10 ms to each step of follow-up.

| slices given early; in hand at most | outages met, on four cores | the old code, beside it | on slow cores; the old code |
| --- | --- | --- | --- |
| 2; 2 | 79 to 91% | 68% | |
| **2; 3, chosen** | 64%, 83% | 55%, 63% | 59%, 59%; 40%, 45% |
| 3; 3 | 86% | 78% | 57%, 63%; 42%, 48% |
| 5; 5 | 85% | | |

On idle cores it meets 91%. **With two in hand it never caught up,** since no slice is then waiting as one begins: three runs of six stayed 0.18 s late, with 33 to 85% `partial`.
Hurrying to 70% of a slice's time, not 45%, could not be told apart. There were too few faults with outages to show the gain in time to a page. One took 6 s though it had dropped 444 marked probes, so meeting them is not all.

## When a prober fails

Even shares moved 29 to 50% of the racks when one prober of eight failed, and again when it came back. A rack that changes hands gets a tenth of its follow-up for 1.3 s, to keep `nic_cap`.

| option | verdict |
| --- | --- |
| its two neighbours take its racks, so that each still has one stretch | each would have half as much again, and `max_gbit` leaves 14% |
| **each keeps its stretch, and takes a part of the failed one's** | chosen, for five or more probers with at most two away. Reports name the racks between a prober's stretches |
| the same among fewer probers | even shares move hardly more there, and every pinned simulation of a failure would have changed |

A prober keeps to one stretch while any live prober or localizer has other messages than its own, as during an upgrade. An older prober would share the racks differently, and an older localizer would misread the report.

*Simulated,* with 64 racks and eight probers, and 96 faults that began within two seconds of a prober's failure or return (seeds 92200101 to 92200108):

| shares | mean, p90, worst s | over 2.2 s |
| --- | --- | --- |
| even | 1.33, 2.4, 3.2 | 12 |
| kept | 1.24, 2.0, 3.2 | 3 |

The others also fell to 84% of their pace at once, which made every cell search as if it were starved. They now take on up to a quarter more work at the lean pace.
They stay at that pace while their share is over `max_gbit`. By arithmetic, the whole plan of seven would be cut evenly to 91%, below what `healthy` needs, while the lean pace just fits.

One pair of drills had an eighth with eight probers on eight cores, their caps scaled down, and one killed for 10 s. It has all the changes.

| | p50, p90, worst s | `partial`: mean; most switches at once |
| --- | --- | --- |
| old | 2.7, 4.3, 6.0 | 6.8%; 391 |
| new | 2.6, 3.8, 5.3 | 4.1%; 170 |

## Fewer probes: not built

The idea was to let each prober count what each test lacks, in place of the localizer's top-ups. But top-ups are too few to pay for that.

| an eighth, on time | million a second | times eight |
| --- | --- | --- |
| the baseline to hosts | 3.0 | 24 |
| loopbacks of the baseline, of which short zigzags are 0.27 | 1.0 | 8 |
| boosts to hosts; of routes | 0.5; 0.15 | 5 |
| top-ups to hosts; as loopbacks | 0.2; 0.1 | 2.4 |
| marked probes | 0.15 | 1 |

With no top-ups at all, an eighth sent 4.78 million, which is 38 for the whole, and 12% of switches read `partial` where 1.5% do with them. So a perfect count saves under 6%.
Reaching 36 to 38 million also takes the short zigzags, which are what finds loss of only the largest packets above the ToRs in time. Time that a prober has lost is still not made up.

## A cheaper probe: no room found

| of a prober's 0.87 cores, at 5.4 million probes a second | share |
| --- | --- |
| reading replies, mostly comparing the loopbacks' payloads | 25% |
| writing and sending | 26% |
| matching replies, and looking for losses | 14% |
| Python and NumPy, with no function over 3% | 21% |
| the kernel | 8% |

- **Payloads are at the speed of memory.** In C, one took 94 ns as the prober fetches it, 114 with no prefetch, and 84 to 98 with aligned loads, another hint or other distances.
- **[Four slices at once for a late prober](patches/several-slices-at-once.patch),** against `dd346a29`, saves wakes and passes of Python. On slow cores it sent 8% more probes, and **paged later:** 4.2 s on average against 3.3, on two seeds. Losses are then found, and follow-up planned, only every fourth slice.

## Not tried

- Shedding the ToRs' loopbacks before the probes to hosts. By arithmetic it saves about 0.06 s of the mean wait for a first drop at a pace of 78%, and costs more for loss of large packets upwards.
- A smaller fixed cost. On slow cores that is what keeps a prober late.
