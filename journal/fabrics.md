# Several fabrics, and the links between them

All fabrics are one graph with one decider for each cell. Only the probers know them apart, to share out racks and plan rates.
A link within one level is a port that no route takes by chance. It has its own unmarked loopbacks, and their loss calls for marked ones.
A topology with no hosts is a fabric of empty racks.

**The problem.** A prober in each building, or one for a back end, was refused. Rails with no spines were refused, and so was a file with no hosts. No probe met 5% loss between two buildings.

## Where a fabric begins and ends

| option | why not, or why |
| --- | --- |
| a cluster for each, under a read-only front | no `between` could cover a host's two fabrics, and neither cluster would own the links between buildings |
| a cell for each, whose small fabric lacks the others | each decider would see just today's world. But a link between buildings needs both in one decider, so the next row is needed anyway |
| a `fabric:` label on each switch | one more thing to get wrong. It would allow a link between unlike levels, which is now an uplink |
| **one graph; a domain is some probers and all below them** | probers in different racks already had their own reach, so most of this existed |

Rates are planned for each domain. A fleet's mean leaves a shallow back end short, since zigzags of deeper levels are counted as passing through it, and gives a bare rail no loopbacks at all.

## How a side link is represented

| option | why not, or why |
| --- | --- |
| a switch in the middle, with no mirror | a rival that can never be ruled out, and one layer of IP-in-IP too many |
| the far end again, as an empty rack below the near one | no change to the decider. But a fault of that whole switch would page twice, once as the link |
| an ordinary port on the lower side of both ends | every rule of the form "all its links downwards" would wait for a link that nothing crosses, for any fault at those switches |
| a third side | `sides[2 * node + side]` is in over a hundred places |
| **ports after all the others, which `ports_of` leaves out** | other faults at those switches are judged as before. About a dozen places that look up a fault's own port had to use `all_ports_of` |

## How it is probed

| option | why not, or why |
| --- | --- |
| marked loopbacks all the time | 4,000 to 8,000 large copies a second for each link and class, which a policed mirror cannot give |
| more rows of the baseline | they would count towards the east-west test of both ends. With 32 such links, 96% of that test would never meet the ports that it is about |
| **rounds of their own, counted by the prober** | as for hosts above the racks. The count bounds the link's loss for `healthy`, `between` and drains. One loss orders 1.5 s of marked crossings, and the screen and the proof do the rest unchanged |

Links between border leaves, which are empty racks, were tried and taken out. Such a switch has no other port on its lower side, and the weighing divides by that number in several places.
A ToR's peer link is still not probed. A fleet has thousands, each round would need a row for each, and a ToR's ways down and up stand for its own hosts in every test.

## What was measured

| drill, on real processes | faults paged, in seconds |
| --- | --- |
| `two-buildings`, three runs | the link in about 2 each time. The ToR in 5.5, 10.4 and 10.8, so two runs failed: [FLEET1](bugs/FLEET1.md) |
| `front-and-back` | all three, the last in 4.0 |
| `underlay` | both, the last in 1.5 |

The campaigns ran from seed 83700101, before the last fixes for bare rails.

| campaign | clean | the others |
| --- | --- | --- |
| `underlay` | 5 of 5 | |
| `buildings` | 6 of 8 | 102 listed probes with a direction that no copy showed, which is mended, and was vague on a black hole. In 104, 11% of undisturbed switches were not `healthy` |
| `back-ends` | 5 of 8 | 102 and 107 are [FLEET2](bugs/FLEET2.md), and 102 also missed 3.5% on a rail beside two dead ones. In 109, two undisturbed ToRs of the front end were not `healthy` |

## In several cells

The first build never paged for a link between buildings there, or gave its loss as total. No test had both. The analyzers renumbered its port as if it lay among its switch's others,
and a cell's orders went only to the probers of its own racks, which cannot reach the far end. With several fabrics they now go to every prober. That costs more messages, and was not measured at full size.

Six drawn scenarios then ran with cells of 8 switches. None missed a fault or named a wrong switch. Two were clean, two had 7% and 12% of undisturbed switches not `healthy`, one a late notice, and one a vague kind.

## With IPv6 and `mirror.limit`

These were tried by someone who wrote neither. On a running cluster of two dual-stack buildings, 0.3% of IPv6 alone on a link between them was paged as "IPv6 only".
`between`, `drain-check`, `impact` and `verify` were right before, during and after it. `verify` failed only the IPv6 class, and then passed.

Twelve simulations each paged in time, with no false statement. They were the three fleets in IPv6 alone; on dual stack, with a dead rail or a fault of one family; and with limits of 1,000 to 20,000 on every mirror.

`check` did not say that one IPv4-only prober turns IPv6 off in every fabric, and now does. Families are not chosen for each fabric. On EOS a limit counts for each family's session by itself.
`preflight` passed in the simulator on the three fleets in IPv6 alone, from each prober. The importers were not tried with IPv6.
