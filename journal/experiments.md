# Deciding by experiments

A second decider, `localizer/experiments/`, names a switch only when a controlled experiment on that switch shows its loss.
It is built beside the first, behind `probing.experiments`, and **is off: it has not yet earned the switch.**
[Where it stands](#where-it-stands) has the comparison, and [what is missing](#what-is-missing) the reasons.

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

HELD

## What each change gained

Development used seeds from 7900000, cut to their first 13 s, which hold the first wave of faults. These figures were tuned on, and are kinder than whole runs.

| code | seeds | due | in time | p50 s | thousand copies a second |
| --- | --- | --- | --- | --- | --- |
| after the first mends | `production` 03-20 | 115 | 87.0% | 1.76 | 632 |
| the floor for lost replies measured by pod; trials aimed at the ports that lose | the same | 115 | 93.0% | 1.59 | |
| the same, on seeds not seen before | `production` 21-50 | 216 | 93.1% | 1.84 | 741 |
| before the last mends to policers and dead links | `real-gear` 00-15 | 86 | 87.2% | 1.94 | |

ABLATIONS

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
  5 outcomes were wrong, and the probers were saturated at 2.3 million copies a second. Trials stood open at congested ToRs; [that is mended](marks-by-segment.md#at-size).
- **Hand-over.** A new leader follows the open alerts, but `keeper.py` is not wired in, so it forgets that a dead switch's mirror used to work.
- **Pages for groups,** and most pages with two causes. Only that for a ToR which drops everything is written. A dead ToR that ends no IP-in-IP is not paged.
- **Loss of 0.01%.** Nothing looks for it.
- **Scarce gear.** With IP-in-IP at 3,000 a second and mirrors at 10,000, 0.1% across a leaf, and black holes and outages of 0.1% towards hosts, are late or missed.
  So are line chips where nothing can be pinned. A tunnel cannot skip a tier that refuses it.
- Lost replies at a stalled rack are late. A loud fault at a switch with no mirror is not avoided by stems. Quiet corruption on one link was missed (`production:7900017`).
- A link's fault across a spine can be said to be "on the way up" (`production:7900009`, `beside-loud:7900002`).
- **Never run:** `failures`, `whisper`, `loud`, the drills with node failures, and the fixed scenarios as a whole. `pytest --experiments` runs the last.
- **It is not small.** It has 4,500 lines against the sketch's 2,800, and most constants outside `verdict.py` are chosen, not derived.

## What to do next

NEXT
