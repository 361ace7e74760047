# What a thousand faults wait for

When many switches fail at once, nine in ten marked probes go to boosts of routes, which no allowance bounds and which prove little. With those given to the trials, the simulator pages every fault in time.
On real processes the owner's one thread is then the limit, and half of its work is for alerts that have already paged. Nothing here is mended yet: this is the trace, at `ce5227de`.

## At full size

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

## What to do, in order

1. Count marked boosts against the allowance, behind the trials, and let the allowance rise to what the analyzers have in hand.
2. Put experiments, kinds and the weighing of paged faults under the pass's budget, behind first pages.
3. Serve suspects a few at a time, the likeliest first.
4. Let the unmarked counts give the severity. A page at 0.1% now needs about 17 marked losses, where the place needs three to six. That would also mend most of [FLEET1](bugs/FLEET1.md), and perhaps [O5](bugs/O5.md).

Steps 3 and 4 are untried. Skipping the experiments leaves alerts vague for longer, which the checks count, so step 2 must defer them and not drop them.

## The question for separate machines

An eighth has one cell, one prober and no other faults. At 12,000 switches on 16 machines, with six cells of pods in a storm at once, is every one of `roomy-rollout`'s 1,100 faults paged, how many in 10 s, and do the alerts resolve in time? One machine of 32 cores cannot hold that drill.
