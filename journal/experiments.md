# Deciding by experiments

A second decider, `localizer/experiments/`, names a switch only when a controlled experiment on that switch shows its loss.
It was built beside the first, and **is deleted: it lost two comparisons on held seeds.** Commit 2a57ba4d holds it, and every file named below.
In the second it paged 94% of `production` faults in time against 88%, with half the copies, but it paged for a sound switch in 2 runs of 126 against none.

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

That commit's ARCHITECTURE.md has the parts, and [marks-by-segment.md](marks-by-segment.md) the feed, notices and details.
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

It was to replace the first decider if it paged more faults in time, with no more runs that have a false page or any false statement. **It meets the first condition and fails the second.**

Both ran the same 126 held seeds, from 8200000, and no run is left out. This decider was frozen at 63601c87, before any of its runs on them.
The first decider's rows for the first five campaigns are [its own sweep](closing-the-list.md#the-sweep-from-8200000), made shortly before; the rest are from 63601c87 too.
Each cell is first / experiments. Host ports are not among the due faults. CPU is the whole simulation's, on a shared machine at different times.

| campaign (runs, due) | in time % | late | never | sound named | p50 s | thousand copies a second | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `production` (40, 631) | 88.3 / **94.0** | 17 / 9 | 57 / 29 | 0 / **1** | 1.56 / 1.85 | 1202 / 582 | 132 / 81 |
| `real-gear` (16, 189) | 85.7 / 88.4 | 2 / 1 | 25 / 21 | 0 / 0 | 1.12 / 1.54 | 1428 / 1221 | 134 / 104 |
| `beside-loud` (16, 16) | 93.8 / 93.8 | 0 / 0 | 1 / 1 | 0 / **1** | 0.62 / 0.75 | 1509 / 838 | 65 / 47 |
| `innocent` (24, 0) | | | | 0 / 0 | | 855 / 378 | 63 / 38 |
| `flickering-mirrors` (16, 0) | | | | 0 / 0 | | 825 / 355 | 39 / 23 |
| `loud` (6, 35) | 100 / 97.1 | 0 / 0 | 0 / 1 | 0 / 0 | 0.61 / 0.60 | 1162 / 510 | 81 / 52 |
| `whisper` (4, 59) | 54.2 / 49.2 | 1 / 0 | 26 / 30 | 0 / 0 | 52 / never | 1527 / 660 | 117 / 86 |
| `failures` (4, 13 / 14) | 100 / 100 | 0 / 0 | 0 / 0 | 0 / 0 | 0.74 / 0.91 | 566 / 95 | 188 / 101 |

- The gain on `production` is 5.7 points; resampling the runs gives 2.7 to 9.0 (90%). That on `real-gear` may be chance: -3.0 to 7.4.
- The aims were 99% of `production`, 97% of `real-gear`, 95% of `whisper`, a p50 of 1.5 s, and every fault from 1% up. **None was met.**
  From 1% up it paged 146 of 150 in `production` against 143, and 40 of 45 in `real-gear` against 37.
- Of its 38 misses in `production`, 29 are in runs where a pod's ToRs end at most 3,000 or 6,000 packets of IP-in-IP a second.
  Of its 22 in `real-gear`, 21 are in runs where a whole tier ends none. **Where it can pin probes freely it misses little.**
- On real processes `tenth-production` failed at that commit: 57 of 60 in time, p50 3.0 s, worst 17.6 s, no false page, 19% of undisturbed switches not healthy, 3.9 cores.
  It [passed once](experiments-parity.md#drills) after a later mend.
  It passed at 3ce73c72, after needless trials of racks were ended: 60 of 60, p50 2.6 s, p99 8.7 s. Each is one run on a shared machine.
- At full size it was run only before these mends, at e90436e4: 37 of the first 89 faults, against 89.
- `three-a-second` passes in the simulator, in 6.3 to 7.8 s.

| runs with | first | experiments | its seeds, less 8200000 |
| --- | --- | --- | --- |
| a false page | 0 | **2** | `production` 14, `beside-loud` 8 |
| a false `healthy` | 1 | 1 | `production` 30: one link of a leaf. `health.py` bounds a switch's sides, not its links |
| a false notice | 3 | 6 | `real-gear` 11, 15; `whisper` 0; `failures` 1, 2, 3 |
| a wrong link or other detail | 2 | 4 | `production` 20, 35, 38; `real-gear` 13 |
| an alert that never resolved | 0 | 3 | `production` 22, `real-gear` 0, `failures` 1 |
| a false all-clear | 0 | 1 | `whisper` 0 |
| any failed check that is not about lateness | 8 | **17** | |

Neither false page is mended. Each was replayed to see which gap paged, and no further:

- `production:8200014`: a link between a leaf and a ToR was paged as total loss, 1.2 s after it was shut.
- `beside-loud:8200008`: a rack had just been stalled under a dead leaf, and its ToR was paged for 6.7% of its replies. The guard for a dead uplink begins at 8.3%.

**These are the same two look-alikes that the sketch paged for,** in spite of the controls above. A third false page is in a fixed scenario, with `pytest --experiments`:
in `test_claims.py`, one leaf's link and the other leaf each lose 0.1%, and their sound ToR is named.

## The second round of mends

The 79 misses of the first comparison were each cut to the 14 s around the fault, and traced. In that form 73 were missed again. Most were plain mistakes, not limits of the method.

Each row takes one idea out of the mended code, and runs a few of the cases that it was made for. These were tuned on, so a row shows that an idea is needed, not what it gains on new seeds.

| idea | what was wrong | in time with / without |
| --- | --- | --- |
| each gap has its own running test | a run of replies that is lost whole shows no uplink, and such losses did not keep a trial's table from being cleared | 4 / 0 of 4 |
| scarce probes are shared by rank, and the rank follows the odds | the first trials in the queue took everything; one whose mirror was overrun sank, and so stayed overrun | 6 / 4 of 6, with equal ranks; the four were 2 to 4 s slower |
| the only way down is filled in (`ways.py`) | a leaf that ate its copies was in no reading | 4 / 2 of 4 |
| all routed probes serve every trial that cannot pin | hashing gave a spine a twelfth of its own trial's probes | 4 / 2 of 4 |
| a few long runs beside a full policer | the limit's estimate crept a third too high, and single probes showed no sign | 3 / 2 of 4; the two were 2 to 3 s slower |
| ports are compared as if there were 40 losses | loud faults waited for ever, since their ports differed | 4 / 4 of 4: **no gain by itself.** Taking misplaced losses off first, which came after it, is enough for these |
| the rate from unmarked probes, where mirrors are scarce | | 6 / 6 of 6, five at the very same moment: **no gain, so taken out.** It is in a20e8dac |

Unmarked probes could shorten only the test of severity. The controls and the pattern need nearly as many marked losses.

These were not measured alone:

- **`healthy`.** A loss brings more probes, and a busy half second was scaled down, so the loss counted for less. Passes also counted where a loss would have been excused.
  And a chip whose only neighbour has a quiet fault was not probed. `production:7800021`, `27` and `38` no longer read healthy.
- **Total loss on the way down** is shown by routed probes, on a link that loopbacks pass. `production:7800027` is paged in 1.8 s.
- **Copies that are too long.** A loopback sheds 20 bytes at each hop, so one mirror copied it on the way up and not on the way down, and small probes were never chosen.
- **The census stands in for arms** under a budget of 3, and **a slow score** looks for 0.01%.
- **Two holes in the verdict.** Whole runs were compared with their twins by probes, not by runs. And an outage's four moments could be those of earlier, unrelated losses.

What failed:

- **A trial's own passes as the control for a dark mirror.** It paged a sound ToR in `flickering-mirrors:7900005`, since they are not of the same moment. Taken out.
- **Two missing copies as proof of loss before stalled hosts, with ERSPAN I.** It gained none of the cases of [N121](bugs/N121.md). Taken out.
- **Not scaling a lossy half second at all.** The top switches then often failed to read healthy. It is now scaled by the baseline's pace.
- **A margin for naming one link** was at first applied against the link itself, so no such fault was paged. A unit test caught it.
- **Development seeds flattered it again:** 202 of 208 in 12 whole `production` runs that had not been tuned on, against 94% when held.

## The first comparison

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

None of these had been traced then:

| wrong statement | runs, first / experiments | seeds of `production` |
| --- | --- | --- |
| a fault reads healthy after its alert was due | 0 / 3 | 7800021 and 38: a black hole of 0.1% across a leaf. 7800027: a spine's chip |
| a false notice, mostly `last_hop_loss` | 3 / 15 | 7800019, 36, 38. In 7800027 **a spine that dropped everything on the way down was never paged,** and got `decap_limited` |
| a sound link is listed | 0 / 4 | 7800005 and 16: a flapping switch is put on one link |
| a false direction or other detail | 1 / 3 | 7800015 and 19: loss across a spine |

## What each change gained before that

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

## Which decider should stay

**The first.** It pages falsely less often, works at full size, and is what the fixed scenarios hold. This one has 6,100 lines against 11,800, and has needed new rules at much the same
places: total loss, replies, and fabrics that cannot be pinned. Most of its constants outside `verdict.py` are chosen, not derived.

What is worth moving into the first, each to be measured alone: marks by segment, a twin as a last gate on a page, and sharing scarce probes by rank.
[scarce-probes.md](scarce-probes.md) has what was moved.

To win instead, this one would need:

1. A control that really tells a shut link from a dead one, and one for replies beside a dead uplink. Failing those, a page that names both causes.
2. A bound on each link before `healthy`, and the false notices and unresolved alerts above mended.
3. A way to place runs that are lost whole on their way up, without loopbacks ([EXP1](bugs/EXP1.md)).
4. Fewer trials of racks at size. At 1,200 switches about 30 were open at any time, and took most of the marked probes; 3ce73c72 has fewer. Then the drills at every size.
5. Some 300 fresh `production` runs with no false page, which bounds those at 1 run in 100. The seeds from 8200000 are spent.
