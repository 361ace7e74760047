# The slowest pages where no switch ends IP-in-IP

**A ToR's policed mirror is what limits its page, so nothing else may spend its copies, and its rack's unmarked losses help to show that the fault is `critical`.**
Traced flows now avoid lossy racks, and are spread evenly over a suspect's links. [The first steps](no-tunnels.md) got the median down; these are for the tail.

## Where the time went

`larkfield-no-tunnels` was run on 32 EPYC cores, and again with every weighing logged. Of a page's mean 4.1 s, 0.3 went to the first drop, 0.8 to the suspicion, 2.1 to the proof and 0.8 to showing that it is `critical`.
The localizers kept up. A probe and its reply take three of a ToR's 20,000 copies a second, so a fault of 0.1% gives five or six marked losses a second. A proof takes about nine, which is the floor: 1.6 s.

| finding | how it was known |
| --- | --- |
| Trials of leaves and spines overran the mirrors of faulty ToRs | in a simulation one was offered 38,000 copies a second, of which its own trial had ordered 17,000. Traced flows come from lost probes, so most lead to such racks |
| A page needs 13 to 27 marked losses, and their number is a matter of luck | by arithmetic, at four a second one page in forty takes over 8 s. That is several in each drill |
| ToRs' limits were read as 27,000 to 28,000, or as 5,000 after an analyzer's death | the late outages missed a quarter of their copies for 14 s, and so looked like hosts' losses. This was mended for all policed mirrors, in b940a82b |
| Three stalled hosts keep a ToR's losses from counting | one waited 14 s with odds of 50 against its rivals. The record does not show its hosts, but a simulation with three such did the same |
| Where few flows were known, nearly all crossed the bad link | it then fitted a whole spine or leaf, and neither end was ever proved |

## What each change gained

A small run has 3 pods of 24 racks, a large fleet's budget, busy probers and five to eight of the drill's faults. These are the seeds on which each was developed, and any change moves every later draw, so single times say little.

| change | before | after |
| --- | --- | --- |
| No traced flow leads to a rack that loses much | 8 outages at ToRs: 1.1 to 9.1 s, three over 4.5 s | 1.1 to 2.5 s |
| The rack's unmarked losses give up to 6 of the 10 odds for `critical` | at full size, 0.77 s from proof to page, and 2.15 s in the slowest tenth | 0.19 s and 0.96 s. The median page went from 3.6 s to 3.1, with the row above |
| A rack is judged lossy by its flows that miss the suspect | 16 faults at ToRs: the two slowest took 9.8 and 10.8 s | 5.0 and 5.3 s |
| No link gets more flows than the next, and one flow will do for a control | 3 of 6 links above the leaves got no page | all 6 in 2.7 s. With about ten times the background, which gives more flows, no gain showed. 15 of 15 on three unused seeds, the slowest in 5.0 s |
| Stalled hosts are set aside while they are at most a quarter of the others that lost probes | no page in 10 s | 3.8 s |

**Why only 6 of the odds.** An unmarked loss may be anywhere on its path. It is put on the ToR only if three quarters of the rack's marked losses lie on one way through it, but marked runs can miss a full queue that takes single probes.
So the marked losses must still give odds of 4 by themselves. Eighteen ToRs that lost 0.02% for 28 s, half of them beside a queue that took 0.08%, reached odds of 1.2 at most, where 10 pages.

## The drills

All are on unused seeds, and none had a false alert. The last three rows include the mends to policed mirrors.

| drill, commit | in time | median, 99%, worst, s | cores | judge |
| --- | --- | --- | --- | --- |
| `larkfield-no-tunnels`, 7f78eea2 | 296 of 300 | 3.8, 12.1, never | 14.3 | fails |
| the same, with weighings logged | 298 | 3.6, 9.4, never | 14.9 | fails |
| with the first three changes, and logged | 294 | 3.1, 13.7, 17.8 | 14.2 | fails: four outages behind overrun mirrors, one analyzer's death, and probably stalled hosts |
| 50fe8fc3 | 300 | 3.0, 7.9, 8.7 | 13.5 | passes |
| `tenth-no-tunnels`, 09182836 | 30 of 30 | 2.5, 4.9, 4.9 | 4.0 | passes |
| the same, another seed | 30 | 2.3, 7.3, 7.3 | 4.1 | passes |

One more large run, shortly before the one that passed, could not be judged, since the lab lost part of its ground truth. So the large drill has one pass, and the small one two, where three of each are wanted.

## What was tried and dropped

- **Shadows to hosts in place of that rule.** Boosts take the room at a rack's NICs first, so 18,000 shadows a second gave fewer than six losses in 4 s. With boosts giving way, the shadows put the losses on a prober or a leaf, since a routed shadow's path is unknown.
- **Sending short runs in bunches,** so that an outage of replies would take the next flow too. Hosts answer after unlike delays, and no more than about six next flows in ten were lost. It paged 2 of 4 seeds of [TRU20](bugs/TRU20.md), and not by that count.
- **Trying a link's spine as soon as its leaf suspects the link.** Five such faults took 1.2 to 2.7 s without it and 1.3 to 3.4 s with it: both ends then probe the link, and each outweighs the other's controls.
- A wrong guess: that the median of a suspect's own racks would tell which are lossy. Only racks that lose have flows, so a few faults in one pod set that median.

## Not done

- A leaf's link to a spine with line chips took 8.5 and 9.4 s in two drills. The leaf must first beat the spine, which must then beat the leaf.
- A leaf that waits for its controls is sent few probes, and many again once it is proved. Its odds then fall back while it waits to be `critical`: one took 9.5 s.
- Losses whose place an overrun hid count against the rack's rule, though they say nothing.
- Three background losses in another class of traffic aimed one trial at that class for 4 s.
