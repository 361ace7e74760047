# The simulator, and what it found

> Its figures are from a method of probing and deciding that has been replaced: see [deciding.md](deciding.md).

## The problem

A drill tries about eight faults in a minute and a half, and never the same way twice. "99.9% in time" needs
thousands, and a miss has to be looked at again. So the production cores run in one process, on an agenda of
virtual time, against the lab's own data plane.

- **Real packets, not counts.** A model of counts would be far quicker, but would skip the lookout, the pursuit
  and the join, and two of the faults below were in the pursuit. A 0.1% fault costs about one core-second. Under
  cProfile no function took more than a sixth of a run, so nothing was tuned.
- **The drill's checks, not new ones.** A run leaves the same `Record`.
- **Small fabrics, crowded.** 16 to 56 switches with about four faults at once is a far larger share than
  Larkfield's 50 in 12,000. That was chosen for speed, and turned out to be what found the bugs: nearly all were
  between neighbouring faults.
- **Left out:** time spent computing, process failures, and the outcome checks.

## Figures

`python benchmarks/accuracy.py --seed 40000` at `b3a88da`, on seeds that had not been used. The published rule reads the same
seals. Its healthy switches are counted once in each scenario.

| loss | method | in time | p50 | p99 | healthy switches named |
| --- | --- | --- | --- | --- | --- |
| 0.1%, 10 s | **ours** | 3,013 of 3,015 (99.93%) | 0.33 s | 2.20 s | 0 |
| | published rule | 500 (16.6%) | never | never | 1,597 |
| | the same, given our marked bursts too | 1,870 (62.0%) | 3.41 s | never | 3,583 |
| 0.01%, 90 s | **ours** | 300 of 300 | 2.76 s | 32.8 s | 0 |
| | published rule | 100 (33.3%) | never | never | 514 |
| | the same, given our marked bursts too | 239 (79.7%) | 10.1 s | never | 890 |
| 0.02% to 100% | **ours** | 210 of 210 | 0.24 s | 5.19 s | 0 |
| | published rule | 81 | 49.5 s | never | 254 |
| | the same, given our marked bursts too | 128 | 3.67 s | never | 394 |

**The goal of 99.9% is not met by every set of seeds.** The command's own, from 0, gave 2,995 of 3,000 (99.83%) and 299 of
300 on the same system, with no healthy switch named; four of the five misses were behind stalled hosts. There, 3 of
some 3,500 alerts listed probes that were mostly another's, and 12 faults were told twice. One commit earlier, seeds from 10000 gave 3,016 of 3,020
(99.87%), and 295 of 300 with [one healthy switch named](claims.md).
`hopsight campaign innocent`, 1,000 scenarios from each of those two seeds, raised no alert.

## The first figures

`python benchmarks/accuracy.py`, seeds from 0, 62 core-minutes. The published rule reads the same seals. Its
healthy switches are counted once in each scenario.

| loss | method | in time | p50 | p99 | healthy switches named |
| --- | --- | --- | --- | --- | --- |
| 0.1%, 10 s | **ours** | 2,976 of 3,000 (99.20%) | 0.54 s | 4.52 s | 0 |
| | ours, at the ports of stalled hosts | 29 of 52 | 4.38 s | never | |
| | ours, everywhere else | 2,947 of 2,948 (99.97%) | 0.54 s | 2.58 s | |
| | published rule | 543 (18.1%) | never | never | 1,597 |
| | the same, given our marked bursts too | 1,869 (62.3%) | 3.46 s | never | 3,338 |
| 0.01%, 90 s | **ours** | 296 of 300 (98.67%) | 3.85 s | never | 0 |
| | ours, at the ports of stalled hosts | 2 of 5 | never | never | |
| | ours, everywhere else | 294 of 295 (99.66%) | 3.80 s | 62.1 s | |
| | published rule | 96 (32.0%) | never | never | 475 |
| | the same, given our marked bursts too | 216 (72.0%) | 11.2 s | never | 809 |
| 0.02% to 100% | **ours** | 207 of 211 | 0.40 s | never | 0 |
| | published rule | 95 | 25.8 s | never | 268 |
| | the same, given our marked bursts too | 129 | 3.90 s | never | 385 |

**The goals of 99.9% and 99% were not met**. All but one miss at each of those two rates is the first
case under "Still wrong". The rule names so many switches that some of its hits must be luck. Its times come
from when a batch is sealed, which is a little unkind to it where it is given our bursts. These seeds are also
the ones that the fixes below were found on, for about the first 35 of 0.1% and the first 14 of 0.01%.

`hopsight campaign innocent --runs 1000`: 1,000 scenarios of only host and management-path trouble, **no alert**, and
no other problem.

`hopsight campaign mixed --runs 12`, before the last five changes below: 116 of 118 in time and no false alert, but
only 5 scenarios free of every problem. Since then only seed 0 was run again: 10 of 10.

## What failed, and why

The first 12 scenarios at 0.1% gave 11 false alerts and 11 misses in 205 faults.

| symptom | cause | change |
| --- | --- | --- |
| healthy neighbours of a known fault named, at "100% loss" | a burst that the known fault hit lost its crossings but kept its other clues | whether a place counts no longer depends on what the burst showed: a known fault shadows the places that it can be confused with, for clues and crossings alike |
| a fault beside an ended one never found | an open alert explained away everything near it for 40 s | a fault explains nothing once its rechecks are clean, and only in the direction that it was found in |
| those two fixed: no false alert, 8 misses in 209. A switch with one link left in view was never named | a link's ends were named only if the best theory was a link's | name the likelier end, with its peer, whatever the best theory: 1 miss in 209 |
| 86% loss on a link pinned on its sound end alone, by a margin of 56 | the two ends' crossings differed by the 9% of copies that were late; under heavy loss that outweighs everything | crossings are counted for each side of the ingress copy, so both ends get the same number |
| a dead switch's neighbours outscored it | dead flows counted as clues at places that they never counted as crossing | each inquiry counts them wherever they may have died |
| east-west loss beside a known fault never found | every sweep through it also crossed the known fault, and a loud fault's leads took the whole allowance | known faults take turns, and the sweep is sent again unmarked, round the fault. Marking the same sweep did as well at 2 a second, but at 0.5 a second missed 2 faults in the first 15 or so scenarios |
| 0.01% on six switches: whole scenarios missed, 37 of 48 in time | the faults' own drops were learned as the background, which then hid them | a likely fault's clues are set aside at once, the prior counts double, and a fault may be 5 times the background, not 8: 84 of 84 |
| evidence listed a neighbour's drops | any clue that fitted was shown | clues that another faulty switch could have caused are shown only if too few others remain |
| most switches `partial` for 25 s after a dead border was back | the flood's count of shed leads outweighed the calm after it | an average of shares |
| false `last_hop_loss` under heavy loss upstream | that loss breaks a stalled host's one silence into singles | singles count only if they are most of what the burst lost |

Crossings moved from Python lists to a compiled ring on the way: under cProfile, 100 s of Larkfield's background
took 19.9 s before and 7.9 s after.

A wrong guess: "the wire bears out only 29 of its 40 probes" for a dead switch looked like the localizer's fault.
Those probes had no row of ground truth at all, so the recorder is now emptied eight times a second, not once.

## Four blind spots at the ToR

The table above was measured before these changes. Each time below is from one scenario.

| miss | cause | change | time to alert |
| --- | --- | --- | --- |
| 1% of 5-tuples black-holed on a ToR's way up | no copy shows the next hop, so each dead flow was given a 2% chance of being innocent, more than the fault's own share: 11 of them scored 5.7 of the 17 needed | the chance is the usual 0.01% once every possible next hop has been seen mirroring since, and has no dead flow of its own | never, now 4.1 s |
| a ToR eats everything for its hosts, with the copies | we took it to look just like a dead rack under a stopped mirror. It does not: the ToR still copies tours | a starved rack's burst goes with a *control*, 200 probes that bounce off the ToR in the same slices. Probes that vanish on the way in count if they are 4 times what the control lost in copies. A control from another moment would not do, since mirrors flicker | never, now 3.0 s |
| the same at 0.1%, while the hosts are stalled | far fewer probes are lost than copies | a copy that is lost later has used up a number, and one never made has not. If the numbers of the probes before and after leave no room, the ToR never passed this one on. Probes that did pass measure how often that misleads | 1.9 s, and 2.8 s with no egress copies; `quiet` seed 4 was missed and is not |
| a ToR eats replies on its uplinks, with the copies | to a host's probes that is the host's silence, and `quiet` seed 27 had no tour followed up there in 10 s | from the third round of marked bursts at a rack, a bounce is added. Putting it in place of a host's burst lost a race with a stall in seed 7 | never, now in time |

After all four, `campaign quiet --runs 32` has 508 of 511 in time and no false alert; the three misses are case 1 below.
Eight scenarios made to turn the first three against a sound ToR (a leaf or its link at fault, mostly above a stalled or dead rack)
all named the leaf, alone or with its peer.

## Still wrong

This list is from before [stalled-racks.md](stalled-racks.md) and [quiet-beside-loud.md](quiet-beside-loud.md), which say
what is left of 1, 2 and 4.

1. **Loss only at a ToR's host ports, while those hosts are stalled, with ERSPAN 1** (`quiet` seeds 20 and 22). Tours
   do not reach those ports, there are no numbers, and with no replies a missing copy cannot be told from a missing
   probe. The rack is reported as `hosts_not_answering`. The campaigns keep drawing these cases.
2. **In a pod of two leaves, a ToR's fault can be read as one on each leaf.** In one run of `quiet` seed 7 the margin
   stayed near 8.5 of the 9 needed for 10 s, while the clues went from 62 to 128.
3. **A short list of evidence may have more than one wrong probe**, though the switch is right: 3 alerts at 0.1%
   and 7 at 0.01%. Those looked into were drops by a faulty neighbour.
4. Not explained: `quiet` seed 65 (17 s) and `whisper` seed 16 (one clue in 47 s; never alerted).
