# Rebuild the decider, and do not replace it

The decider is rebuilt from inside, in steps. A decider of half its size equalled it in the simulator, but was later and dearer
at 12,000 switches, and failed in the same places. These are the runs at `ebbdb235` on which that was decided.

## At full size

New faults, one run for each row, with the lab beside the system on 32 EPYC cores. None had a false alert. "Fast" is an idle machine; the others' hosts withheld the CPU time shown.

| drill | machine | decider | in time, of 300 | p50, p99 s | `partial` | system's cores | judge |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larkfield-production` | fast | today's | 300 | 2.3, 5.3 | 0.4% | 16.3 | pass |
| the same faults | fast | the small one | 284 | 3.6, 14.6 | 40% | 19.9 | fail |
| other faults | 47 s withheld | today's | 300 | 2.9, 6.2 | 4.8% | 19.1 | fail: CLEAR1 |
| other faults | 233 s | today's | 296 | 3.5, 10.0 | 59% | 19.0 | fail |
| other faults | 719 s | today's | 300 | 3.7, 8.3 | 63% | 17.8 | fail |
| other faults | 1,466 s | today's | 231 | 6.5, never | 75% | 16.5 | fail |
| `larkfield-plain-mirrors` | fast | today's | 280 | 4.0, 13.8 | 52% | 14.6 | fail |
| the same faults | fast | the small one | 285 | 3.6, 18.7 | 38% | 18.4 | fail |
| `larkfield-no-tunnels` | 624 s | today's | **68** | 15.4, never | 88%, and the rest `unobserved` | 21.1 | fail |

On the fast machine `larkfield-no-tunnels` could not be judged: the lab could not write the ground truth of 16 million probes in time. Probably those were loopbacks that no switch ends.
The `tenth-` drills come close, in one run each on 14 fast cores, so most of the failure comes with size. `tenth-plain-mirrors` paged 30 of 30 with a p99 of 5.9 s, and failed for one alert that stayed open.
`tenth-no-tunnels` paged 29 of 30, with a p50 of 4.3 s and every switch `partial`.

[The cheaper branch](cheaper-design.md) took turns with the rows of 47, 233 and 1,466 s, and had 6, 22 and 322 s withheld, so only the first pair is fair:

| pair | in time | p50, p99 s | `partial` | million probes a second, today's and its own | cores | it failed for |
| --- | --- | --- | --- | --- | --- | --- |
| first | 299 | 3.0, 6.1 | 0.4% | 28.3, 36.2 | 17.0 | one page at 10.6 s; CLEAR1 |
| second | 300 | 3.3, 8.7 | 0.5% | 22.2, 35.2 | 17.5 | four alerts that stayed open |
| third | 280 | 5.1, 13.5 | 42% | 11.2, 25.8 | 18.5 | late pages, `partial`, an open alert |

## Why the decider is rebuilt and not replaced

[Its trial](small-decider.md) advises replacing it, from 68 simulated runs of about 40 switches: 94.4% in time against 92.9%, seven false runs against nine, and half the code. Only its cost differed beyond chance.
The runs above came afterwards. At 12,000 switches, where it has never been tuned, it is later and dearer on helpful gear, and no better on plain mirrors. About 170 fixed tests also fail with it.
Two unlike deciders stop at the same level, and fail in the same places, so another core will not cure those. What it does better can be moved: details from arms, and marks by segment.

A wrong guess of ours: that probes on flows whose path is known would remove most misses and special cases. They gained about a point, and removed none ([known flows](known-flows.md)).
Another: that fetching only lost probes' copies would halve the analyzers. It saves 0.3 cores ([a cheaper design](cheaper-design.md)).
