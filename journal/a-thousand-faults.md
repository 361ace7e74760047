# What a thousand faults wait for

**At 12,000 switches this is not mended.** Of 1,100 faults, 383 are now paged in time and 453 never, against 264 and 509. At an eighth of the size, every fault is paged, and two thirds or more in time.
The difference is the owner's one thread: at full size its passes take up to a second, and it weighs about 15 trials a second.

The first sections trace `ce5227de`. [What was changed](#what-was-changed) and [what is left](#what-is-left) follow.

## At full size, before

These are one run each, with 16 probers and 16 analyzers on 16 machines of 4 cores, but for the first. No run had a false alert.

| drill | in time | never paged | p50, p99 s | `partial` | million probes a second | system's cores |
| --- | --- | --- | --- | --- | --- | --- |
| `larkfield-production`, on one idle machine of 32 cores | 300 of 300 | 0 | 2.3, 5.4 | 3.4% | 41 | 18.4 |
| the same day, with room | 298 of 300 | 1 | 2.4, 7.5 | 6.7% | 60 | 24.1 |
| with plain mirrors | 300 of 300 | 0 | 2.8, 6.4 | 7.3% | 59 | 24.8 |
| with failing nodes | 297 of 300 | 1 | 2.3, 9.2 | 1.9% | 60 | 24.2 |
| with a surge of hosts | 294 of 300 | 1 | 2.4, 20.5 | 11% | 56 | 25.0 |
| without IP-in-IP | 289 of 300 | 4 | 3.4, never | all, as is due | 53 | 21.3 |
| with bad firmware on 1,000 switches | **264 of 1,100** | **509** | 39.7, never | 32% | 57 | 26.5 |

In the first run half of the faults had their first drop after 0.10 s, were suspects after 1.05 s, proved after 2.10 s and written after 2.28 s. For 99% those times were 1.52, 3.25, 4.71 and 5.68 s.
The limit is 0.6 s typically and 1.8 s for the slowest 1% ([how it is counted](where-the-time-goes.md)). Half as many probes again bought no time.

## At an eighth

`benchmarks/eighth/rollout.yaml` has an eighth of that fleet, and 125 faults of 0.1% or 0.5% that begin within 5 s. Its share of the marked probes is 48,000 a second.

    EIGHTH_MARKED=48000 PYTHONPATH=benchmarks/eighth hopsight drill benchmarks/eighth/rollout.yaml --out out/rollout
    python benchmarks/many_faults.py benchmarks/eighth/rollout.yaml --marked 48000

The second runs it in the simulator, where computing takes no time. That separates the lack of probes from the lack of CPU. Each row below is one run, all on one seed, so small differences mean nothing.
Two trial changes were patched in from outside. Both apply only while over eight trials may page: *no marked boosts* sends a route's boost unmarked, and *no experiments* skips `Alerting._tell_measured`.

| allowance | change | simulated: in time, of 125 | marked probes sent in seconds 20 to 25, a second | real: in time | real: ever paged | real: p50, p99 s |
| --- | --- | --- | --- | --- | --- | --- |
| 48,000 | none | 22 | 600,000 | 28 | 94 | 24, never |
| 48,000 | no marked boosts | 63 | 68,000 | | | |
| 150,000 | none | 46 | 624,000 | | | |
| 400,000 | none | 122 | 431,000 | 87 | all | 6.1, 19.3 |
| 400,000 | no marked boosts | **125** | 365,000 | 90 | all | 3.8, 23.9 |
| 400,000 | that, and no experiments | | | **107** | all | 3.4, 12.3 |

The real runs had ten cores of a machine whose others were busy. Its host withheld 5 to 15 CPU-seconds in each. None had a false alert. All fail their checks, if only for late pages.

### Where the marked probes go

| seconds, with 48,000 allowed | ordered for trials | repeats | marked boosts of routes |
| --- | --- | --- | --- |
| 10 to 15, before the faults | 38,000 | 600 | 2,400 |
| 20 to 25 | 47,000 | 20,000 | **533,000** |

This is what doubles the copies. `Screen.add` asks for a marked boost of each route that keeps losing, and `Dispatcher.boosts` orders it outside the allowance. A zigzag visits five ToRs, so with one switch in twelve faulty most routes lose.
Repeats were the earlier guess, and are a thirtieth of it. The boosts' losses do not make pages either: a ToR that lost 0.5% had dropped a median of 101 marked probes before its page, and 17 without them.
They cost weighing too, since each trial reads the losses near it. Without them the trials took 0.39 cores in those seconds, and with them 0.71, which was all that they are allowed.

So the analyzers already carry 600,000 marked probes a second in such a storm. An allowance of 400,000 without the boosts is less than that.

### What the late ones wait for

With 48,000, about 100 trials are suspects at once, and `_give_to_new_pages` shares the probes evenly among them. Each gets under 500 a second, so a ToR at 0.1% loses a marked probe every 2 s and needs over a dozen.
Serving a few at a time would finish each sooner for the same total. Seven in ten of those trials wait for losses, and the rest for a rival. A ToR at 0.1% also waits a median of 5.6 s to be tried at all, since places go by the allowance.

### Where the owner's core goes

These are the cores that the owner would need in the simulator, on a busy EPYC. It has one.

| seconds | all | weighing trials | alerts | orders | reading evidence |
| --- | --- | --- | --- | --- | --- |
| 10 to 15, before the faults | 0.14 | 0.03 | 0.01 | 0.03 | 0.04 |
| 20 to 25, with 48,000 | 1.27 | 0.71 | 0.12 | 0.26 | 0.11 |
| 20 to 25, with 400,000 and no marked boosts | 2.48 | 0.91 | 1.17 | 0.12 | 0.12 |
| 40 to 45, the same: all have paged | 1.52 | 0.59 | 0.59 | 0.08 | 0.11 |

A profile of seconds 20 to 31, with 400,000 allowed:

| what | share | calls a second | ms each, under the profiler |
| --- | --- | --- | --- |
| `Trials._weigh` | 34% | 165 | 11 |
| `Findings`, mostly for `Experiments.news` | 25% | 184 | 7 |
| `Dispatcher.orders` | 10% | 8 | 65 |
| `Events.of`, with its own findings | 9% | 51 | 10 |
| reading evidence | 5% | | |

Only weighing is under a budget. An experiment reads its table every quarter or half second for 9 s after its page, whatever else is waiting, so the first pages starve the later ones.
In the real run with no marked boosts, the slowest tenth waited 8.5 s between the first proof and the page, and 3.4 s without the experiments.

## The plan that followed from the trace

1. Count marked boosts against the allowance, behind the trials, and let the allowance rise to what the analyzers have in hand.
2. Put experiments, kinds and the weighing of paged faults under the pass's budget, behind first pages.
3. Serve suspects a few at a time, the likeliest first.
4. Let the unmarked counts give the severity. A page at 0.1% now needs about 17 marked losses, where the place needs three to six. That would also mend most of [FLEET1](bugs/FLEET1.md), and perhaps [O5](bugs/O5.md).

Skipping the experiments leaves alerts vague for longer, which the checks count, so step 2 must defer them and not drop them.

## What was changed

Each row adds to the one before. The runs are of an eighth with 140 faults that last 25 s, on six cores of a machine whose others were busy, so a difference of 15 means nothing. Each figure is one run.

| change | in time, of 140 |
| --- | --- |
| none (`13ea9ffc`; 165 faults, of which 43 were ever paged) | 16 |
| Five times the allowance while first pages need it, marked boosts inside an allowance, and a thrifty rate for each suspect (`first_pages.py`). Open alerts take turns, and six experiments run at once | 91 |
| the same, but serving the first suspects fully and the others later | 79; not kept |
| A proof clears only the suspicions that it can account for (`bystanders.py`). Each of a hundred proofs had wiped the odds of every other rack | 95, 105 |
| A prober stops boosting a rack that has lost 16 | 107, 113 |
| Eight times the allowance, and no controls for a ToR's plain trial | 100, 118 |
| [a cheaper pass](a-cheaper-pass.md) | 121, 100 |
| A lower bar for a ToR's suspicion, and no probes for a trial that lacks only its turn | 130, 139, 139 |
| After the first run at full size: half of the extra allowance while the probers shed, and a second count before a link or a leaf is named | 94, 109 |

In the last two rows all 140 were paged at last, with no false alert. Most of this applies only while `Trials.are_many`: over 48 faults are open or about to page.
On 146 switches with 60 faults of 5%, the simulator went from 43 in time to 60. The script on real processes went from 10 to 60, in one run of a shortened copy.

**Wrong guesses.** Serving a few suspects at a time was expected to win, and lost. More marked probes were expected to be free, since the analyzers had room, but they took the probers' cores.
An eighth was taken to stand for the whole, and does not: see below.

## The question for separate machines

An eighth has one cell, one prober and no other faults. At 12,000 switches on 16 machines, with six cells of pods in a storm at once, is every one of `roomy-rollout`'s 1,100 faults paged, how many in 10 s, and do the alerts resolve in time? One machine of 32 cores cannot hold that drill.

These are one run each, on 16 machines of 4 cores that also hold the lab, with the faults moved to other pods. Both later runs had the same faults. In both, the lab ended many events 2 to 3 s late, which fails the drill by itself.

| commit | in time, of 1,100 | never paged | false alerts | million copies a second | what the hosts withheld |
| --- | --- | --- | --- | --- | --- |
| `ce5227de`, with other faults | 264 | 509 | 0 | | |
| `d3c6c5eb` | 426 | 407 | **2** | 28; 45 in the storm | 0 to 5% |
| `485431b7` | 383 | 453 | **1**, a warning | 19; 26 in the storm | 0 to 11% |

In the first of the two the machines were saturated, the cells kept changing hands ([MANY2](bugs/MANY2.md)), and 235 alerts resolved late. In the second 86 did, 41% of the readings of sound switches were `partial`, and one all-clear was false.
[MANY3](bugs/MANY3.md) has the false answers. The old code gave none, though it paged fewer. The two clusters took about 55 core-hours.

## What is left

In the second run, one cell's owner made three or four passes a second, and paged all 160 of its faults at last. The others made one or two, and paged about half. The spines' cell read 20,000 losses a second, and took up to 2 s for a pass.

**A third of the fleet shows this on one machine,** in 100 s on 16 cores: `benchmarks/third-rollout.yaml`, with two cells of 33 pods and 332 faults. A cell there is as large as at full size. A sampler on the two owners gave:

| of an owner's time | share |
| --- | --- |
| weighing | 35 to 40%, of which `weigh` itself is two thirds |
| reading evidence | 25% |
| alerts | 6 to 10% |
| orders | 6 to 9% |
| summing up the bounds | 7% |
| publishing coverage | 4 to 5% |

Nearly all the weighings are of true faults, and there are only about two for each fault in 20 s. One takes 14 to 30 ms, and more the longer its trial has waited. So a slow pass makes the next slower.
Three changes were tried there, with two runs side by side on 32 cores, which starved both. Unchanged code paged 141, 169 and 194 of 332 in those runs, and 258 and 198 when it had the larger share of the machine.

| change | paged, of 332 | kept |
| --- | --- | --- |
| five times the work in one pass, for up to 0.3 s | 203, 172 | no; within the noise |
| all of a core, for up to 0.5 s | 242 | no; 255 writes of alerts missed their limit of 1 s |
| that, until 0.6 s into the pass ([patch](patches/longer-weighing.patch)) | 191 | no |
| only 32 suspects at once while it is behind ([patch](patches/fewer-suspects-when-behind.patch)) | 136 | no; the leaves above the waiting ToRs became suspects, and took the work |

So sharing the owner's time differently gains little. What is untried is less work: a cheaper first weighing for a ToR whose losses all lie on its own hop, smaller cells, and weighing on a second thread.
