# IPv6

Each address family that the probers have is probed, as one more class of traffic.
Tables keep knowing a switch, NIC or prober by 32 bits, and one side table has the IPv6 addresses.
IPv4 keeps its vector loops. IPv6 has plain ones, which read the same description of the headers.

## The problem

One host with only IPv6 had the whole topology refused, and on dual stack a fault of IPv6 alone was not looked for. 44 files named IPv4 headers or addresses.

## Addresses

| option | why or why not |
| --- | --- |
| 128 bits in every table | changes the stored format, every fingerprint, and the gathers of the prober's hot loops |
| a hash of 32 bits for the address | of 12,000 switches, two share 28 bits in one fleet in four. Copies would go to the wrong switch |
| **a key of 32 bits, and a side table** | an IPv4 fabric has an empty table, so its fingerprint and bytes are as before. A key is made up only for what has no IPv4, in the multicast range, which the rules refuse for machines |

Copies are matched to switches and probers by a hash of 62 bits. A reply is matched to its NIC by the last 32 of those, with its token and port, as in IPv4. That needs no table, so a reply from a NIC that has just left the topology still counts.

## The family as a class

`Probing.in_families` doubles the classes, and a segment's `dscp` has a bit for the family, so stored plans keep their layout. Rates, the screen, `healthy`, delay and `verify` needed no change.
Families follow from the probers' addresses because a change of probers already restarts the nodes, and the number of classes is fixed at the start.

Where only a part of the fleet has a family:

| option | why or why not |
| --- | --- |
| probe a family only if everything has it | one old host turns IPv6 off for the fleet |
| send the other family in its place | a spine's IPv6 probes would be mostly IPv4, and it would read `healthy` on them |
| **route each family's loopbacks round what lacks it, and withhold what cannot be sent** | a withheld probe is `UNSENT`, which the system knew already. `healthy` asks nothing of a way that has no traffic in the family |

## Where the families differ in more than the family

Each of these gave a false statement in a simulation.

| what | the false statement | what is done |
| --- | --- | --- |
| a switch ends tunnels in IPv4 alone, from the start | a page for a black hole of IPv6. IPv4 shows its links to be up, so they do not seem shut | the probers withhold a family's loopbacks from a switch until a test has returned (`prober/tunnel_ends.py`) |
| it stops ending them later | the same | no page while only that family's loopbacks die there, from above too, and none of its routed probes (`inference/one_tunnel.py`). Testing again in the prober would lose the race with the page |
| loss from 1,400 bytes up | "IPv4 only", since an IPv6 loopback has shrunk below that | IPv4 is named only if it also loses routed or small probes |
| the mirrors have no IPv6 rule | "IPv4 only", and `healthy` | no family is named while the mirror misses as many copies as the other has probes there. On dual stack a mirror is relied on up to 30% missing, and not 60%. A spell of IPv4 probes still brought the share under that for one view, and a switch read `healthy`. So such a mirror is now distrusted for 3 s more. The share is not kept by family, so a longer spell still hid it, until [DECI14](bugs/DECI14.md) |

With two queues, the four classes are compared alone, and if several lose, by family and by queue.

## Measured

On real processes, once each, on four cores of a busy machine:

| run | result |
| --- | --- |
| `first-ipv6` | passed: 2 of 2 faults, in 1.7 s at worst |
| `quiet-loss-ipv6` | passed: 9 of 9, in 1.5 s at worst |
| `dual-stack` | passed: 4 of 4 faults of 0.1% of one family, in 1.8 s at worst. The family was said 0.9, 2.6, 5.7 and 9.1 s after the page |
| `hopsight lab linux --ipv6` | passed: no alert for troubled hosts, and 0.1% on a spine in 2.1 s |

The campaigns' first seeds, from 83800001. Of 12, one was stopped before its end.

| campaign | runs | with no problem | faults due | in time | sound parts alerted |
| --- | --- | --- | --- | --- | --- |
| `dual-stack` | 7 | 3 | 100 | 98 | 1 |
| `ipv6` | 4 | 2 | 57 | 56 | 1 |

The rest are in [SIX1](bugs/SIX1.md), [SIX2](bugs/SIX2.md) and [SIX3](bugs/SIX3.md). One more fault, at a host's port, was missed and is not counted in the table.

The hot loops, in nanoseconds, as medians of runs that took turns with `c837807c` on a busy machine. Other changes lie between the two.

| loop | runs | before | after | in IPv6, one run |
| --- | --- | --- | --- | --- |
| a probe at the prober (`prober_throughput.py`) | 3 | 79.3 | 78.6 | 198 |
| a copy over UDP (`capture_throughput.py`) | 9 | 115 | 112 | |
| a copy over GRE | 9 | 155 | 151 | |
| a probe in the lab (`lab_throughput.py core`) | 3 | 212 | 219 | |

The lab was slower in each pair, by 3 to 4%. `first.yaml` in the simulator sent the same probes and copies, and gave the same alerts, before and after the first commit.
