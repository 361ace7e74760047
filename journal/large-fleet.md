# The localizer at 12,000 switches

In a fleet of over 1,000 switches, trials that are in no hurry get a quarter of their marked probes and are weighed once a second.
`healthy` uses a sharper bound with the same stated chance of error. A prober that is short of CPU gives up large probes before small.
With two classes, Larkfield and its lab still do not fit one 32-core machine with their switches healthy.

## The problem

`benchmarks/false_alarms.py` runs the localizer on all of Larkfield's production background. It took more than its core, and
background alone used all the marked probes. Each figure here is one run of 20 to 30 s, on a busy machine.

| | before | after |
| --- | --- | --- |
| localizer's cores, on background | 1.2 to 2.5 | 0.5 to 0.8 |
| the same on a calm fabric with three new faults a second | 1.0 to 1.2, part-way | 0.6 to 0.75 |
| trials open | 108 | 61 |
| marked probes a second | 470,000 | 384,000 |
| switches that read `loss_not_located` | 500 to 700 | 180 to 280 |

Where the time went:

- **Orders,** a third. They were worked out afresh for each boost of a route. Now they are sent again unchanged, and worked out less often the more trials there are.
- **Counts of crossings,** a quarter, mostly cache misses. An analyzer now sorts them.
- **Weighing.** One suspect's losses were weighed beside up to 1,400 others, most of them of known faults elsewhere, which are now left out.

The marked probes fell little. Most go to a hundred ToRs whose full queues lose 0.04%. Unmarked probes cannot tell that from
0.1%, so each is a suspect about every 10 s. Counting a queue's marked losses as noise did not change that.

## A sharper bound

The test was 0.1% against 0.01%, at odds of e⁻⁶. At 1,212 large probes a second, two background losses in 9 s then made a switch
`partial`. But a likelihood ratio is cautious. By Poisson's tail, 0, 1 or 2 losses have a chance of e⁻⁶ when 6.0, 8.2 or 10.2 are
expected, and the test asked for 6.7, 9.2 and 11.8. Against 0.02% at e⁻⁵ it asks for 6.25, 8.2 and 10.2. A test checks the tail.

## What fits

On real processes, a quarter of each drill on 8 cores. That is unkind, since a quarter has half of the marked probes and all of the fixed costs.

| a quarter of | probes a second | prober's pace | in time; p99 | `partial` |
| --- | --- | --- | --- | --- |
| `larkfield` | 4.1 million | 30% to 65% | 29 of 29; 4.3 s | 65% |
| `larkfield-production` | 2.8 million | 16% to 37% | 22 of 22; 5.9 s | 100% |

In the second run, shedding took small and large probes alike, and so broke the promise for every fault. Small probes now stand in
for up to three quarters of the large.

Not done: counting one class's large probes for another would halve them, but a fault can need both a size and a queue.

## Wrong guess

That `tenth-production` shed probes for want of cores. With cores idle, the lab's three workers for each prober were waiting for
each other's replies to leave. The pace stayed near 59%; with six it reached 100% whenever nothing else ran on those cores.
The drill still fails: one run had 36% of its quiet switches `partial`, and 5% to 20% of all switches even at full pace.
