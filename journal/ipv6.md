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
| the mirrors have no IPv6 rule | "IPv4 only", and `healthy` | no family is named while the mirror misses as many copies as the other has probes there. On dual stack a mirror is relied on up to 30% missing, and not 60% |

With two queues, the four classes are compared alone, and if several lose, by family and by queue.
