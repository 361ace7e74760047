# Deciding by experiments

A second decider, `localizer/experiments/`, names a switch only when a controlled experiment on that switch shows its loss.
It is built beside the first, behind `probing.experiments`, and **is off: it has not yet earned the switch.**
On held seeds it paged 89% of `production` faults in time against 85%, and 74% of `real-gear` against 83%, with no false page but more false notices.

## The problem

The first decider weighs every loss near a suspect against every rival cause. Each new kind of sound gear has added a rival, and it now has 11,400 lines
of evidence, search, inference and coverage. It marks whole routes, which loads the mirrors. It pages about 87% of `production` faults in time.

A sketch tried the other way: choose probes so that each loss has at most one other owner, and test that owner at the same moment.
It paged 94.4% in time against 87.7%, but named a sound switch in 3 of 120 runs, knew one cell, and had no details, notices or hand-over.

| option | for | against |
| --- | --- | --- |
| give the first decider marks by segment, and a twin as a last gate | little new code | its evidence expects whole paths; it keeps all its rivals |
| put the sketch in its place | measured | false pages; dense; half the features |
| **write it afresh beside the first, in the same cells, and switch when it wins** | the two can be compared on any seed or drill | two deciders to keep until then |

## The design

[ARCHITECTURE.md](../ARCHITECTURE.md#the-decider-that-experiments) has the parts, and [marks-by-segment.md](marks-by-segment.md) the feed, notices and details.
None of the sketch's false pages was partial loss on a pinned way. Each lay where a twin decides nothing, so each has a control of its own:

| where | the look-alike | its control |
| --- | --- | --- |
| total loss | a shut link, or a switch that is off: loopbacks die there too, and routed probes for a rack that nothing reaches die anywhere | single routed probes die at the share that hashing gives the link, for longer than routing takes; it is the only blocked way; and the rack is being reached by others |
| replies | a stalled rack under a dead leaf | the same moments' replies from other racks, and loopbacks over the ToR's uplinks; and a blocked uplink's share of the replies is not held against the ToR |
| early egress copies, with no IP-in-IP | the spine's loss on its links to two borders | a gap runs from one ingress copy to the next, so an egress copy never stands in for a twin |

`tests/lab/sim/test_look_alikes_by_experiments.py` has each beside the fault that it resembles.

**The rate from unmarked probes** was tried only for the controls. A twin need not show where a probe died, only that few did. So twins are unmarked and sent at twice the arm's rate,
and are marked only once they have lost three probes. The suspect's own rate still comes from marked probes.

## Where it stands

**It named no sound switch and gains on `production`, but it loses on `real-gear` and makes more false statements of other kinds.**

Both deciders ran the same held seeds, from 7800000: the first at 3093722b, and this one at a563796c, frozen before any was seen. The first has been mended since.
The sweep took its seeds in its own order and was stopped by the clock. The table has all 74 runs that had ended; the few under way are left out, which favours short runs.
Each cell is first / experiments. Host ports are not among the due faults. CPU is the whole simulation's, on a shared machine at different times.

| campaign (runs, due) | in time % | late | never | sound named | read healthy | p50 s | thousand probes a second | thousand copies a second | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production` (27, 426) | 84.7 / **89.2** | 17 / 9 | 48 / 37 | 0 / 0 | 0 / **3** | 1.37 / 1.67 | 257 / 343 | 1382 / 671 | 212 / 122 |
| `real-gear` (8, 105) | 82.9 / **74.3** | 4 / 0 | 14 / 27 | 0 / 0 | 0 / 0 | 1.12 / 1.84 | 276 / 294 | 1652 / 921 | 186 / 114 |
| `beside-loud` (11, 11) | 90.9 / 100 | 0 / 0 | 1 / 0 | 0 / 0 | 0 / 0 | 1.15 / 0.63 | 378 / 449 | 1206 / 747 | 78 / 51 |
| `innocent` (22, 0) | | | | 1 / 0 | | | 162 / 212 | 740 / 261 | 74 / 42 |
| `flickering-mirrors` (6, 0) | | | | 0 / 0 | | | 191 / 185 | 1275 / 479 | 79 / 32 |

- The gain on `production` is 4.5 points; resampling the runs gives 0 to 8. It is under the 93% of development, and the sketch's 94.4% on other seeds.
- No false page in 74 runs bounds the rate only at about 1 run in 25.
- It is worse at loud faults: of those from 1% up, 95 of 106 were paged in 10 s against 100, and on `real-gear` 23 of 32 against 29.
- Host ports in time: 14 / 13 of 19.

None of these is traced or mended:

| wrong statement | runs, first / experiments | seeds of `production` |
| --- | --- | --- |
| a fault reads healthy after its alert was due | 0 / 3 | 7800021 and 38: a black hole of 0.1% across a leaf. 7800027: a spine's chip |
| a false notice, mostly `last_hop_loss` | 3 / 15 | 7800019, 36, 38. In 7800027 **a spine that dropped everything on the way down was never paged,** and got `decap_limited` |
| a sound link is listed | 0 / 4 | 7800005 and 16: a flapping switch is put on one link |
| a false direction or other detail | 1 / 3 | 7800015 and 19: loss across a spine |

## What each change gained

Development used seeds from 7900000, cut to their first 13 s, which hold the first wave of faults. These figures were tuned on, and are kinder than whole runs.

| code | seeds | due | in time | p50 s | thousand copies a second |
| --- | --- | --- | --- | --- | --- |
| after the first mends | `production` 03-20 | 115 | 87.0% | 1.76 | 632 |
| the floor for lost replies measured by pod; trials aimed at the ports that lose | the same | 115 | 93.0% | 1.59 | |
| the same, on seeds not seen before | `production` 21-50 | 216 | 93.1% | 1.84 | 741 |
| before the last mends to policers and dead links | `real-gear` 00-15 | 86 | 87.2% | 1.94 | |

Each row below takes one idea out of the code at a628dd53, on the first 13 s of `production:7900003-08`. Only 30 faults were due, so only the last column means much.

| variant | in time | p50 s | thousand copies a second | sound switches named |
| --- | --- | --- | --- | --- |
| all of it | 28 | 1.66 | 515 | 0 |
| twins always marked | 27 | 1.29 | 509 | 0 |
| no controls | 27 | 1.03 | 506 | **23**, in five runs of six |
| no test of the pattern in a run | 25 | 1.21 | 491 | **1** |

So the controls give the soundness, for about half a second. **Unmarked twins gained nothing that these runs can show,** in time or in copies, and may cost time.
Marks by segment were not measured again; in the sketch they gave ten points.

## False pages in development

| seed | cause | mend |
| --- | --- | --- |
| `production:7900001` | damage was counted at the gap before a switch's own copy | it counts only after that copy |
| a ToR that ends no IP-in-IP | routed probes that passed vouched for loopbacks that could not | only loopbacks vouch for loopbacks |
| `innocent:7900021` | a harsh policer under an overrun mirror: its drops seemed to lie one gap early | a gap shows nothing while most probes die just beyond it |
| `innocent:7900036` | six hosts in ten went off just after their ToR stopped ending IP-in-IP | all must be silent, and the page then names both causes |

The last came from a rule that had just been added to gain a fault. **The causes of false pages have not been shown to run out.**

## What failed

- **A policer's limit as the load that was ordered, times the share that passed.** It was out by up to seven times, and slow. The limit is now 0.88 of the most that lately got through.
- **Aiming a trial by each port's count of losses.** A port that got more probes lost more, and so got more. It is now the excess over its share.
- **A modelled floor for lost replies.** It hid faults at ToRs. It is now measured in the rack's pod.
- **Whole runs dying as the sign of a dead link.** Where switches spray packets, no run dies whole. Single probes do.
- **Choosing hosts by their ToR's numbering** where none has been heard from: no gain, so taken out.
- **A fixed prior in the screen.** At 12,000 switches no ToR's trial ever opened.
- **The first drill paged 0 of 60.** It had run the other decider on this one's messages.

## What is missing

- **A clean drill.** On real processes `tenth-production` paged 53 of 60 in time with no false page, but failed: 2 were never paged, 33 alerts never resolved,
  5 outcomes were wrong, and the probers were saturated at 2.3 million copies a second. [Mends followed](marks-by-segment.md), but it has not been run again.
- **Hand-over.** A new leader follows the open alerts, but `keeper.py` is not wired in, so it forgets that a dead switch's mirror used to work.
- **Pages for groups,** and most pages with two causes. Only that for a ToR which drops everything is written. A dead ToR that ends no IP-in-IP is not paged.
- **Loss of 0.01%.** Nothing looks for it.
- **Scarce gear.** With IP-in-IP at 3,000 a second and mirrors at 10,000, 0.1% across a leaf, and black holes and outages of 0.1% towards hosts, are late or missed.
  So are line chips where nothing can be pinned. A tunnel cannot skip a tier that refuses it.
- Lost replies at a stalled rack are late. A loud fault at a switch with no mirror is not avoided by stems. Quiet corruption on one link was missed (`production:7900017`).
- **Never run:** `failures`, `whisper`, `loud`, the drills with node failures, and the fixed scenarios as a whole. `pytest --experiments` runs the last; [some are known to fail](marks-by-segment.md#what-is-left).
- **It is not small.** It has 4,500 lines against the sketch's 2,800, and most constants outside `verdict.py` are chosen, not derived.

## What to do next

1. Mend the held seeds' wrong statements, above all the total loss that was taken for a policer, and the faults that read healthy. Then take new seeds: these are spent.
2. Run `tenth-production` again, then `failures` and the drills with node failures. Wire in the keeper first.
3. Where mirrors are scarce, take the suspect's own rate from unmarked probes, and mark only enough to place the loss. Keep unmarked twins only if a larger sweep shows a gain.
4. Write the pages for groups, by the first decider's `groups.py`, and a search for 0.01%.
5. Switch only after some 300 fresh `production` runs with no false page and none read healthy, which bounds each at 1 run in 100. Then delete the first decider.
   If step 1 keeps finding new causes, delete this one instead, and give the first its marks by segment and a twin as a last gate.
