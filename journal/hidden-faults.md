# Faults that another fault, or a missing mirror, hides

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** `campaign mixed --seed 101000 --runs 500` had 14 of 4,838 faults late or missed, and 7 of those switches read
`healthy` meanwhile. A seed replays only on one commit, so misses were cut out of their scenarios and run under 8 to 32 other lab
seeds. Some then failed every time, and others one time in ten, which was enough to see a cure work.

## Mended

| what hid it | the cause | the cure |
| --- | --- | --- |
| a bad link's far end had no mirror | no link was named until its peer was heard, even if the drop came after the switch's own copy | wait only for a peer that could be the cause |
| a leaf had been down half a minute before | replies that die on leaving a ToR were put down to that leaf until its alert resolved | for 8.5 s after its last loss |
| dead flows from an older fault | they spoke against the ToR for 25 s | for 6 s |
| two ToRs at fault on one sound leaf | in the duel with that leaf, the leaf was paid for both ToRs' clues | both sides keep the other faults |
| a known fault on the same link | a quick look lacks the slower copies, so its drops spilled over the boundary | wait 0.25 s for copies, once a case drags or a lead is insisted on |
| a loud border on most tours | one detour a second, for the whole fabric | one for each place, up to 8 |
| the link's other end had an open alert for heavy loss, or for being down | that alert never fired again for a link, lest a black hole that ends within a burst look like one | it does. In 400 `mixed` scenarios 8 faults were told twice, and 9 before |
| a flood of its own dead flows | replies that die on leaving a ToR count only after 3 s, and 96 newer ones pushed them out first | a full file takes no more of them |
| the switch had an alert open for an earlier fault | a link that might be its whole chip did not fire again | it does, if the chip is news |
| slow hosts | their clues are over a second old when they come, so the loss never seemed to be still happening | three rounds that showed it will do |

**A wrong step.** The second cure first asked whether the leaf was losing *now*. When it recovered, its own old clues were read
against the ToRs below it: 19 false alerts in 503 scenarios. Asking whether it was losing at the clue's time left one, a chip whose
rechecks had missed it. Hence the 8.5 s, by when the probers have found such a fault again.

## Not alerted, and not healthy

In these the probes cannot say which switch it is. `localizer/doubts.py` makes the switch `partial`, with `loss_not_located`.

- **A link to a switch with no mirror,** when either end would leave the same copies. This is about half of what `mixed` still misses.
- **Replies that die on leaving a ToR** which has such a leaf.
- **Every leaf above a ToR drops packets** at the same boundary as the ToR would, and one of them loudly.
- **A boundary that loses eight times what its known fault does.**
- **A plane of two spines, or two pods, with the other switch at fault too.** One bad spine then beats two bad leaves by 7, and 9 is
  needed. Lowering that would name sound spines: `mixed` 101034 did so even at 14.

## Still wrong

If *every* neighbour on one side of a switch has a quiet fault at the shared boundary, the switch's own loss only doubles a known
rate. Half of the probes that an alert listed would be the neighbours'. It is missed, and reads `healthy`. Of 3,000 `quiet`
scenarios (about 49,000 faults), 91 had a switch so boxed in, and these missed 6 faults before and 4 after.

- Calling every such switch `partial` was built. It made 9 of those 91 scenarios fail the check that sound switches are called
  healthy, since a small fabric's whole pod turned `partial`. So it is kept for loud faults only.
- Reaching the ToR from another rack, and letting a known fault explain only the ways on which it was seen, also missed 4, with 6% more
  copies. It was not kept.
- Calling the far end of every named link `partial` failed the same check in about 1 `quiet` scenario in 40, so that too is for loud faults only.

When both spines of a plane begin to lose alike at once, the leaves fit as well, and nothing is named (`mixed` 300041). The spines
are then `partial`, but for a reading or two.

A switch that was found to corrupt packets also explains any loss on its links, and that loss keeps it in that state. So a link
fault that begins beside it within seconds is missed. Unless it is eight times as heavy, its switch reads `healthy` (`mixed` 310195).
