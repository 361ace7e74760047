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
