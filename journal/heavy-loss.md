# Heavy loss that got no page

Each fault of 1% or more that a sweep missed was traced to the step that refused it, and that step was mended.
Where a weighing of 40 losses cannot rule out sound gear, a direct count over the last 10 s does, and the fault is weighed again without that rival.

## How they were traced

Twice a second, each faulty switch's trial, lead, links and limits were logged, and for each check the line that refused it and the losses that each doubt left.
Nearly every missed fault had been suspected within a second. The search for suspects was seldom the cause.

| what refused it | bugs |
| --- | --- |
| a policer stayed a rival | [LOUD2](bugs/LOUD2.md), [LOUD7](bugs/LOUD7.md) |
| a link or rack was taken to be away | [LOUD1](bugs/LOUD1.md), [LOUD3](bugs/LOUD3.md), [LOUD13](bugs/LOUD13.md) |
| a doubt was fed by missing copies | [LOUD4](bugs/LOUD4.md), [LOUD5](bugs/LOUD5.md) |
| faults on its own links fitted as well | [LOUD8](bugs/LOUD8.md), [LOUD9](bugs/LOUD9.md) |
| no place is one port and one way | [LOUD6](bugs/LOUD6.md), [NET5](bugs/NET5.md) |
| the controls were unlike the lost probes | [ALR4](bugs/ALR4.md), [LOUD6](bugs/LOUD6.md) |
| the hosts could have lost them | [LOUD10](bugs/LOUD10.md), [LOUD11](bugs/LOUD11.md), [LOUD12](bugs/LOUD12.md) |

## Tried and dropped

| attempt | result |
| --- | --- |
| fit a second fault to what the hosts cannot have lost | mended one seed, and neither of two small scenarios: see LOUD10 |
| learn no policer where later probes of long runs are spared | 91% on a spine's uplink in `loud/large-fleet:63300110` still had no page after 4.8 s: the ends of short runs taught the limit anyway |
| weigh the link to a rival that took most of a wide fault's losses | no page sooner on that seed, and the same verdict in 20 hand-built cases |
| go on testing links that were lately blocked | no change in LOUD7's scenario, since those tests had no room at the policer |

A wrong guess: that two classes of traffic were the whole cause of LOUD1. The first seed that showed it has one class, and was replayed only at the end.

## Traced, and not mended

These have no test.

| seed | fault | why |
| --- | --- | --- |
| `production:61000033` | 1% of a ToR's replies, in outages | among many faults and policed mirrors, its trial went unweighed for over a second at a time |
| `real-gear/large-fleet:63300100` | 2.5% of a ToR's replies, in outages | a leaf above it loses 80% |
| `loud:64300011` | a ToR's dead uplink; 4% of another's large packets | with spraying and policed mirrors, a spine's black hole takes replies that are last seen at every ToR |
| one fault of `real-gear:64310026`, raised to 50% | a spine eats replies, with no IP-in-IP | a sprayed pod's losses do not show their spine, so all the leaves fit better |
| one of `real-gear:64310190`, raised to 3% | a border's black hole, with no IP-in-IP | it takes several probes of each sprayed run, as a full queue does |

## One uplink

Lost replies do not show their uplink, so the whole side fitted best and the far end took the losses. The link to that rival is now weighed without those replies (`own_links.weigh_as_rivals_link`).
91% in `loud/large-fleet:63300110` is proved after 4.8 s, where it had no page. Outages of 50% took 1.9 to 4.0 s on four seeds, against 3.9 to 8.6 s. No test shows this by itself.
For links downwards it paged a sound spine whose leaf ate loopbacks as they turned, so it acts only upwards.

## How many are missed

At `fd35bc44`, before the mends of LOUD3 and LOUD13 to LOUD16:

| runs | due faults of 1% or more | not paged in 10 s |
| --- | --- | --- |
| 32 `loud`, from 64300000 | 241 | 2 |
| 16 `real-gear` | 66 | 3 |
| 8 `production` | 47 | 3 |
| one fault of each of 500 such scenarios, most with the rate raised to between 1% and 99.7% | 500 | 21 |

The last kind stops at the page, and finds a miss for about a fifth of the CPU time.
The mends were tried on the seeds that showed them and on small scenarios. No sweep of unused seeds has counted the misses after them.
At `fd35bc44`, 8 of 354 such faults were not paged in 10 s: 2 of 241 in 32 `loud` runs, 3 of 66 in 16 `real-gear`, and 3 of 47 in 8 `production`.
