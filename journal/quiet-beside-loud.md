# A quiet fault that has to wait its turn

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** Marked probes are dear, so the prober rations them. Each time a quiet fault was found late with healthy
hosts, something louder had taken its ration, or its evidence. Tracing the slowest faults of the simulator showed each.

| how it showed | cause | change |
| --- | --- | --- |
| beside a dead or black-holing switch, 23 of 480 quiet faults were late, nearly all below a border | a rack gets marked bursts once in 0.2 to 1 s, and dead flows took every turn. Those that died before their first copy were not put down to the known border | quiet, loud and dead flows take turns apart: 1 of 480 late. `campaign loud` draws the like |
| that one: a leaf below a spine that black-holes 10% | the black hole was taken to spill its drops into every burst beside it, though it had spared that flow | a fault explains nothing next door in a burst that lost a tenth of what it would have: 0.5 s |
| a leaf with two uplinks, each to a chip of its own, never named | "both chips" cost 8 + 8 against the leaf's 7, just the margin of 9 | a chip costs 9 |
| in `tenth.yaml`, a confirmed lead waited 2 s for its marked burst | cross-checks could overdraw the allowance and leads could not; one order that came back in two parts was also followed by two | from its fifth round a case goes after new leads |
| there too, 0.5 s lost | one drop in a glance of 256 was read as 1.6%, so the marked burst had 128 probes, and then held the rack's turn | a glance needs three drops |
| 0.01% east-west beside known faults took 65 s, 70 s and for ever (`whisper` seeds 119, 139) | a detour never got the long second burst | it does if it lost a probe |

We guessed that the slow tail at 0.1% was cross-checks that go round in circles. On the campaigns' crowded fabrics some of
it is. In `tenth.yaml` it was the two rations above. Over 20 seeds, 1,200 faults, they took the p99 from 1.24 s to 1.08 s,
and the p99 counted from the first dropped probe from 0.88 s to 0.63 s.

## Still slow

Where a switch has two neighbours on one side and a known fault is on one of them, or on both, every path that could clear
a suspect crosses the known fault. The margin then stays at 7, a second fault's cost, until that fault ends or both ends of
a link are named (`quiet` seeds 1106, 1153, 1283). About one fault in 3,000 is missed so. Lowering the margin after some
rounds would name the wrong switch when two neighbours really do fail together, and was not tried.

In `quiet` seed 5115 both leaves of a pod were at fault, and a ToR below them got its first marked burst after 6.8 s.
Letting racks that had waited longest go first did not get it named in time, so that was not kept.

## Leads that fed themselves

Two of four audits at `4935cc9` each had a ToR alerted late, after 10.8 and 11.2 s, while one of two probers was away.
The simulator repeated both with one prober, and its counters showed the marked allowance overdrawn for the whole time.

| change; seconds to alert in each simulated run | beside a dead leaf (seed 972306) | beside 1% loss at an unmirrored leaf (seed 530917) |
| --- | --- | --- |
| none | 1.3, 1.6, 3.1, 7.1 | 1.5, 5.1, 8.0, 9.6 |
| a rack's third lead may always overdraw (a wrong guess; not kept) | 1.6, 1.7, 2.5, 6.6 | 2.5, 2.8, 9.8, 10.9 |
| the localizer's orders get an allowance of their own | 0.7 to 1.9, in eight | 2.3 to 10.0, in eight |
| and a known fault explains a gap in a path where it fits | not run | 0.2 to 1.8, in eight |

Leads had starved the cross-checks that would have named their cause, so they went on coming. And a switch with no
mirror is never on a tracer's path, so its 300 leads a second were never explained. The price is that a flood may now
have twice as many probes marked. A prober that takes over racks now takes over their allowance too.
