# What the localizers cost at full size

Compiled loops take the localizer's tables as one bundle, rows are copied less, and the array work of each message and period is in loops. No answer changed.
That took the localizers of `larkfield-production` from 5.3 to 4.6 cores. **The aim was half, and it was missed:** no line had over a sixth of the time.
A process that owns a cell is also the last to get a second one.

## The problem

On one machine of 32 cores the drill failed for want of CPU. Twelve localizers took 5.2 cores: Python 1.8, NumPy 1.1, the C library 0.55, and their own loops about 1.2.

## How it was measured

The messages of each decider were recorded in a simulation of 46 of Larkfield's pods, with all its spines and borders, and played to old and new code.
Their orders, views and alerts were the same byte for byte, over 30 s with 10 alert events. Both ran at once on one core: on two cores of a busy machine, the same code differed by more than the gain.

| cores for the owner of | above the pods | 34 pods |
| --- | --- | --- |
| before | 0.192 | 0.250 |
| the first five changes below | 0.177 | 0.227 |
| all, in a run by itself | 0.175 | 0.226 |

A standby took about half of that.

## The changes

The shares are of a sampled profile of those recordings, before and after. The first was of 9 s and the second of 30 s, so they are rough. No change was timed by itself.

| change | before | after |
| --- | --- | --- |
| `Places` and `Known` are bundles (`base/bundles.py`). Numba had worked out the types of their 26 arrays at each call | 8 to 10 µs a call | not timed |
| Rows are aligned, and the logs that nothing weighs keep 736 of a row's 1,984 bytes. NumPy copies an unaligned column before it searches it | copying rows: 2.4% | 1.7% |
| `add_crossings` fades eight counts in one instruction, and fetches only the places that it will touch | 16% | 13%; 82 ns a crossing by itself |
| The odds of all lossy links are one loop | 4.1% | 1.5% |
| Probers' reports, the screen's exceptions and the sums for `healthy` are loops | all of each period's sums: 10.5% | 5.6% |
| A cause whose gain is bounded below its cost is not fitted, and rivals are sorted by their keys alone | | no gain beyond the noise |

The profile also showed `side_of` being compiled on duty, the first time that Python called it with a 32-bit number. That stopped a localizer for about 0.25 s. It is now compiled in the warm-up.

## At full size

`benchmarks/cell_owners.py` on `larkfield-production`, 120 s, on a virtual machine of 32 AMD EPYC cores with the lab and a light tracer. The two commits ran alternately.
The newer also had the first two mendings of [a failed analyzer's gap](cell-ownership.md#where-a-failure-loses-its-seconds).

| seed | all localizers, before | after | the busiest, before | after | million probes a second, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 9892 | 5.23 | 4.57 | 0.80 | 0.72 | 22.6 | 24.7 |
| 9893 | 5.39 | 4.61 | 0.71 | 0.64 | 23.2 | 24.1 |
| 9894 | 5.28 | 4.43 | 0.76 | 0.68 | 23.2 | 25.2 |

Twelve processes hold seven cells twice, so two hold two. In these runs those were owners, one of them of the dearest cell. They are now standbys.
With that and the other changes up to c8cd767e, `larkfield-production` itself passed on such a machine with 3.8 cores for the localizers, and 0.38 for the busiest. That is one run, and has fewer failures than those above.

## What is left

Of a decider's time: weighing suspects 27%, counting crossings 13%, other evidence 21%, orders 11%, reviews of links and policers 7%, each period's sums 6%, views 5%.
Nearly all of the last five is NumPy calls of under 0.5% each.

Two ways to spare the standbys, which are a third of the whole, were turned down by reasoning:

- **One that only stores its messages,** and reads the last 9 s when it takes over. That would save over a core. But it adds a second to each takeover, and forgets limits, noise and shut links, which take longer to learn.
- **One that weighs no suspect** until it takes over. That would save about 4%, and its trials would need another way to end.
