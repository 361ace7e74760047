# Probers in racks, bonds and bundles

A prober may be under any switch, if all probers are equally far from the racks: each keeps its loopbacks to what lies below its own switches.
Racks with a server bonded to two ToRs are left out and said to be, since probing them would name sound switches. Pods of unlike depth are still left out.
The lab can break one member of a bundle, which showed a miss ([WIRE1](bugs/WIRE1.md)).

## Probers under different switches

A switch's level is its distance from the probers, and a copy's hop comes from its level. A prober in a rack of three tiers is five switches from the other pods' hosts.

| option | for | against |
| --- | --- | --- |
| pin each probe to a spine, and take the way there for the prober's cable | the levels stay as wired | a faulty leaf on that way looks like one spine's link to the prober, so the spine would be paged |
| take each prober's own switch for a part of that prober | no change to any core | that switch is never watched, and an alert on its link names the wrong far end |
| **count levels from all the probers, and keep each to its own part** | the deciding core is unchanged | the other racks of a prober's pod are at the wrong level, and are left out |

The limit of four levels was only the rule's and the lab's. Each prober adds the other probers' top switches to what its loopbacks avoid, which is in its plans, so every reader works out the same routes.
An order that only some probers can send is shared by those.

**A wrong guess:** that avoiding was enough. A route with no open way takes any link, so with a spine dead one went home by the other prober's switch. That path had no port to its prober, and the
localizer crashed. Such links are now barred even as a last resort; a test draws what is avoided at random.

A prober with a switch to itself cannot be told from that switch's way in. It first got no notice at all, even at 10% loss, since the notice asked for loss by way of several switches. It now gets one that names both.
That switch's death is not paged ([WIRE2](bugs/WIRE2.md)).

**Three more that 34 and then 20 random runs found,** each with one fault and one routine event or a lossy prober:

- That switch was paged for its prober's 0.3%, while a spine lost too. `inference/own_end.py` now keeps such losses from proving anything, wherever only one of several probers links to a top switch.
- The same crash, by an order for "any top switch" while the prober's own was avoided. Every round is now checked before it is sent, not only each order.
- A leaf in the prober's pod has one link towards it. With that shut, the notice said that all its links were. It now says which.

After those, 13 runs beside a lossy prober paged each fault within 2.2 s, and broke no check.

**Measured,** on `two-probers-each-under-own-leaf.yaml`: 0.1% loss on each of its 8 switches in each of four ways, one simulated run each. Every switch was healthy beforehand, and no sound one was named.
31 were paged, the slowest in 5.0 s. One, at a spine's egress on the way up, was not paged in 12 s, and that spine did not read healthy. `probers-in-racks.yaml` had only 24 mixed runs, which named no sound switch.
On two fabrics whose probers link to every top switch, a run with faults gave the same alerts, evidence and coverage as before.

The core that decides by experiments took each prober for the others' control. So it excused a prober's own switch, which read healthy while it lost 0.1%. Only probers with the same reach are compared now.
That core still draws a loopback's ways down and up apart, and those that end at another prober's switch are not sent, so it is slower on such a fabric.

## Servers bonded to two ToRs

Not built; these were thought through. The reply leaves by the member that the host's own hash picks, and both cores take a reply's first switch to be its probe's last.

| option | why not |
| --- | --- |
| a NIC on each ToR, with one address | a probe that is lost before any ToR copies it is put on the wrong one half of the time |
| the same, pinned to its ToR | replies still cross over, so B's loss counts against A, and A is called healthy by replies that never crossed it. And every steady probe would meet the policers of IP-in-IP |
| the pair as one switch | 0.1% on one reads as 0.05%, and the page names a sound switch too |
| a made-up switch below the pair | it ends no IP-in-IP, so the real ToRs could never read healthy; and every page and view would have to hide it |
| learn which source ports return by which ToR | it would work, but each plan would need a table of ports for each NIC, learnt again whenever a bond changes |
| **leave such racks out** | they are not watched |

Their single-homed servers are left out too: the pair announces one subnet, so a probe may come in by the other ToR. A bond to one switch is one NIC.
NetBox's was called after its first member, which nothing had shown to be at fault; it is now called after its port channel.

## Pods of unlike depth

Every trace has one length, and both cores find the ToRs by their level. Doubling a shallow rack's switch into two would need two records for each copy, and two switches with one name. Not tried.
