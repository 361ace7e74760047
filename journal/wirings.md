# Probers in racks, bonds, unlike depth and in-band copies

A prober may be under any switch, and a rack at any level: a switch's level stays its hop number, and each probe has its own length.
A server that is bonded to two ToRs is a NIC on each. The analyzer puts each marked run on the ToRs that copied it, so neither decider has to know of bonds.
The lab can break one member of a bundle ([WIRE1](bugs/WIRE1.md)), and can send copies across the fabric.

## Probers under different switches

A switch's level is its distance from the probers, and a copy's hop comes from its level. A prober in a rack of three tiers is five switches from the other pods' hosts.

| option | for | against |
| --- | --- | --- |
| pin each probe to a spine, and take the way there for the prober's cable | the levels stay as wired | a faulty leaf on that way looks like one spine's link to the prober, so the spine would be paged |
| take each prober's own switch for a part of that prober | no change to any core | that switch is never watched, and an alert on its link names the wrong far end |
| **count levels from all the probers, and keep each to its own part** | the deciding core is unchanged | the other racks of a prober's pod are at another level: see [below](#pods-of-unlike-depth) |

The limit of four levels was only the rule's and the lab's. Each prober adds the other probers' top switches to what its loopbacks avoid, which is in its plans, so every reader works out the same routes.
An order that only some probers can send is shared by those.

**A wrong guess:** that avoiding was enough. A route with no open way takes any link, so with a spine dead one went home by the other prober's switch. That path had no port to its prober, and the
localizer crashed. Such links are now barred even as a last resort; a test draws what is avoided at random.

A prober with a switch to itself cannot be told from that switch's way in. It first got no notice at all, even at 10% loss, since the notice asked for loss by way of several switches. It now gets one that names both.
That switch's death was not paged at first ([WIRE2](bugs/WIRE2.md)).

**Three more that 34 and then 20 random runs found,** each with one fault and one routine event or a lossy prober:

- That switch was paged for its prober's 0.3%, while a spine lost too. A rule then kept such losses from proving anything, wherever only one of several probers links to a top switch. It has since been [deleted](doubts.md).
- The same crash, by an order for "any top switch" while the prober's own was avoided. Every round is now checked before it is sent, not only each order.
- A leaf in the prober's pod has one link towards it. With that shut, the notice said that all its links were. It now says which.

After those, 13 runs beside a lossy prober paged each fault within 2.2 s, and broke no check.

**Measured,** on `two-probers-each-under-own-leaf.yaml`: 0.1% loss on each of its 8 switches in each of four ways, one simulated run each. Every switch was healthy beforehand, and no sound one was named.
31 were paged, the slowest in 5.0 s. One, at a spine's egress on the way up, was not paged in 12 s, and that spine did not read healthy. `probers-in-racks.yaml` had only 24 mixed runs, which named no sound switch.
On two fabrics whose probers link to every top switch, a run with faults gave the same alerts, evidence and coverage as before.

The core that decides by experiments took each prober for the others' control. So it excused a prober's own switch, which read healthy while it lost 0.1%. Only probers with the same reach are compared now.
That core still draws a loopback's ways down and up apart, and those that end at another prober's switch are not sent, so it is slower on such a fabric.

## Servers bonded to two ToRs

A leaf hashes a probe to either ToR, and the server hashes its reply to either. Both deciders took a NIC to have one ToR.

| option | why, or why not |
| --- | --- |
| leave such racks out | the first answer. A site with nothing else was refused |
| a NIC on each ToR, taken at its word | a probe that is lost before any ToR copies it is put on the wrong one half of the time |
| the same, pinned to its ToR | replies still cross over. And every steady probe would meet the policers of IP-in-IP |
| the pair as one switch | 0.1% on one reads as 0.05%, and the page names a sound switch too |
| a made-up switch below the pair | it ends no IP-in-IP, so the real ToRs could never read healthy; and every page and view would have to hide it |
| learn which source ports return by which ToR | each plan would need a table for each NIC, and a bond that hashes only MACs has no such ports |
| **a NIC on each ToR, corrected by the copies** | evidence already had a hop for the ToR each way, and told of each leg apart. It needs the four things below |

1. **Runs that neither ToR copied.** `analyzer/bonds.py` keeps, for each link into a ToR, how many runs nobody copied since it last copied one. A dead ToR, or one with no mirror, soon
   stands out; one that routing avoids does not, since its partner copies everything. Failing that, such runs are dealt out as loopbacks are lost. Failing that too they are no evidence ([WIRE5](bugs/WIRE5.md)).
2. **Credit.** Unmarked probes show no path. The analyzers measure each ToR's share on the census, and the prober scales its counts by that. So a backup ToR is not healthy.
3. **The cap.** At first each half got `nic_cap`, and servers got 4,053 probes a second against 2,000. Halving it halves what a trial can send to one port.
4. **The dose.** Half of a trial's probes cross the partner, so each order is sent for both racks.

**Wrong guesses.** Loopback losses were first counted, not taken as shares; that would favour whichever ToR is on trial, and count a shut link's. An answered run that merely lacked its copies was put on the dead ToR,
which then seemed to forward, and without IP-in-IP was never paged. And where runs are sprayed, each loss stood alone, so a full queue could never be ruled out; the probes that took the same ToR now count together.

Two changes were needed in the first decider after all: a dead ToR's hosts go on answering, and last-hop notices must allow for the partner. With a fault of 1% or more the partner often reads `partial`, since half of the lost probes crossed it too.
The decider that experiments had five runs at a pair. Three were right; 0.1% towards the hosts was not paged in 11 s, and a dead ToR was put on one link. Later changes to that decider mended the second.

One drill on `pairs-and-rails.yaml`, with real processes, killed an analyzer just after a ToR died, then killed a prober and paused another analyzer. All four faults were paged within 4.1 s, and nothing else was.
The check that every NIC is probed failed, since the wire has one address for a bond's two; it now shares that address's probes between them.

## Pods of unlike depth

| option | why, or why not |
| --- | --- |
| a made-up switch on each short link | a zigzag through it is no real path |
| doubling the switch above | two records for each copy, two switches with one name, and two layers ended by one switch |
| ToRs all at the last level, with links that skip levels | every route and every join takes a level for a hop number |
| **true levels, with the ToRs numbered last** | traces already had their own length. About ten places in each decider told a ToR or a reply by the fabric's depth |

Cells go by `Fabric.rank`, the level that a switch would have in the deepest pod. A rack straight under the spines is in a cell of pods, which tells the spines' cell of it.
Only a prober's own pod reaches that pod's other racks by going down. Each prober has one stretch of racks, in every report and cap, so those racks are numbered in the middle of its stretch, and the stretches' ends keep clear of them.
Random runs with no IP-in-IP found one crash, where a leaf's twins were sought among ToRs; and a shallow ToR that was switched off was paged as dead, without the other cause.

## Empty racks

They were left out, and read `unobserved`. Loopbacks need no host, so each is now a ToR whose rack has no NIC; so is any other dead end, such as a border when the probers are in racks.

| option | why, or why not |
| --- | --- |
| a switch above the racks with nothing below | crossings and the east-west test need a link down. Its first server would renumber it, which restarts the nodes |
| a made-up NIC that is always excluded | the lab, the API and every check would have to hide it |
| the ToR's own address as a host | its processor answers, behind a policer |
| **a rack of size 0** | five reductions and six divisions took a rack to have a NIC |

It is `healthy` by the loopbacks that turn at it, which cross all the ports that it uses. The lab refuses a fault on ports that it does not have.

**A wrong guess:** that this was all. A link that stops loopbacks waits for routed probes to show whether it is shut or dead, and none takes these. So one empty rack that was switched off
kept every switch `partial`, and held up the page for another link of its spine from 0.6 s to 10.4 s. Such a link now counts as shut, and its notice gives both causes.

## Hosts above the racks

The servers on a prober's own ToR were not probed, so that ToR was always `partial`.

| option | why, or why not |
| --- | --- |
| their ports on the switch's lower side | that would page for them too. But about 300 lines in 100 files take a NIC's switch for a ToR, or a lower port above the racks for a link |
| a second node for the switch, as a ToR | two switches with one name; and a fault that shows in both looks like the prober's |
| **unmarked probes in rounds of their own, and one more test before `healthy`** | two small files. Loss on those ports alone gets only a notice ([WIRE7](bugs/WIRE7.md)) |

The test has the odds of every other. A NIC counts in a round only if it was slow neither then nor in the round before. Each NIC that misses several probes in a row counts as one loss, so an outage of
the ports takes `healthy` away; only lone losses count for the notice, so a rack that powers off gets none. A bonded server there is still not probed, since no unmarked probe shows which ToR its reply took.

Those probes also settle a tie. What such a ToR drops as it sends to the spines looks just like every spine eating it, and got only `ambiguous_loss`. Only the ToR would take its own hosts' probes too,
so their odds are added to its margin, up to the cost of a second fault. Before, none of three runs was paged; after, 0.1% was in 3.2 and 6.8 s, and 5% in one run of two. Two spines that ate 0.2% each paged nothing.

## Copies that cross the fabric

`in_band_copies` routes each copy to the top, as one flow for each switch, when the fresh copies are handed over. So it costs nothing while it is off. Copies meet faults and full queues, but not background loss, and are not delayed.

On ERSPAN I without egress copies, 40 random faults on 29 switches named no sound switch. Two black holes took the faulty switch's own copies, and got `unobserved_loss` and no page; the other 38 got what was due.
A border that ate 20% on the way up made 73% of the other switches `partial`.

`tenth-production` on such gear, on real processes and 8 cores, once: all 50 faults that packets can decide were paged, p50 2.1 s and the slowest 5.3 s, with no false alert or notice. The ten between a ToR and its hosts
each got `last_hop_loss` within 6.0 s. The drill still fails, since 13% of the sound switches read `partial`.
A later run of the same drill paged 50 of 50, p50 1.7 s and the slowest 7.0 s, with nothing false and enough switches healthy; the ten notices took 5.5 s at most. It failed on one all-clear,
which came 60.1 s after its fault, at a leaf with a second fault on one of its links.
In a small cluster, 0.1% there reached a real Alertmanager as a warning after 3.1 s.

## Every switch in turn

`benchmarks/each_switch.py --quick --seed 8000`: 0.1% on each switch, one way each. No sound switch was named.

| file | paged in time | slowest, s | healthy beforehand |
| --- | --- | --- | --- |
| `mlag-one-ip` | 6 of 6 | 3.5 | 100% |
| `one-uplink-missing`, `parallel-links`, `rail-with-spines`, `two-ips-peer-link`, `two-nics-two-ips` | 34 of 34 | 4.6 | 100% |
| `two-probers-each-under-own-leaf` | 8 of 8 | 8.5 | 100% |
| `empty-rack` | 6 of 6 | 3.9 | 86%: the empty one is not probed |
| `prober-under-leaf` | 6 of 6 | 2.3 | 83%: the prober's own ToR is `partial` |
| `unlike-depth`, with racks of four hosts | 11 of 11 | 9.9 | 100% |
| `probers-in-racks` | 19 of 20; the other is at unprobed hosts' ports | 7.8 | 90% |

With empty racks and the hosts above the racks probed, `benchmarks/each_switch.py --seed 46000` ran all four ways. Every switch was healthy beforehand, and no sound one was named.

| file | paged in time | slowest, s |
| --- | --- | --- |
| `empty-rack` | 26 of 26 | 5.5 |
| `mlag-one-ip`, `one-uplink-missing`, `parallel-links`, `prober-under-leaf`, `two-ips-peer-link`, `two-nics-two-ips` | 144 of 144 | 7.3 |
| `rail-with-spines` | 40 of 40 | 3.8 |
| `two-probers-each-under-own-leaf` | 30 of 32; after the next change, on the same seeds, 32 | 8.0; 9.5 |

One of those two came after 10.8 s. The other, at a spine on its way up, never came: one prober sent all of a trial's loopbacks, so they all crossed one uplink, whose far end could not be ruled out.
A switch that the probers reach by different links is now tried by all of them. That mended the second; the first is within chance of the limit either way.

At 12,000 switches, loading takes 8.9 s, against 8.2 before; and 15.7 s with every server bonded. With its probers in racks, 16 switches are left out, which are the borders; before, 408 were.
