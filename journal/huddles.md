# Several bad neighbours, or one bad switch

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** One simulated false alert was known (`whisper`, seed 10006, at `4935cc9`): two ToRs that lost 0.01% and
ate their copies made their sound leaf be named. We took it for a freak of faint loss, and thought that it needed a longer
memory. Both guesses were wrong.

The campaigns `huddle` (0.1%) and `murmur` (0.01%) make two to four neighbours of one sound switch lose packets on their
links to it, all within a second. Half of the time its twin is at fault too, which hides the way round. At `7d272b6`,
27 of 1,000 `huddle` scenarios and 16 of 200 `murmur` ones named a healthy switch.

Each fault costs an explanation 7, and a switch is named with a margin of 9. So one leaf beat three ToRs by 14 with no
evidence at all, and two ToRs with very little. That is right only if faults are independent. Neighbours share software,
power and age.

## Options

| option | result |
| --- | --- |
| Twice the margin for faint loss | tried earlier: only 253 of 270 such faults in time. It does nothing for 0.1% |
| A longer memory | not built: the false alerts came within seconds, many after dozens of drops |
| A smaller penalty for every further fault | not built: each neighbour would then choose its own onset and share, and fit noise |
| **One theory about several neighbours, which the switch must also beat** | chosen: `localizer/huddles.py` |

A *huddle* has one share and one onset, like the switch's own theory, so it takes in the same clues as well as that does.
It costs 3 more. The other 6 of the margin must come from probes that crossed those neighbours another way, unharmed.
In a mesh of more than 8 links each further member costs the log of an eighth of the links, 3.9 in a pod at Larkfield.
There a cross-check seldom picks only bad ones, and bad ones soon show on other links. The 3 and the 8 are judgement.

If all the twins are at fault too there is no other way. Then a huddle must spare one neighbour, and the switch is named once
its loss has been seen towards every one.

## What else it took

Each row adds to those above. They are scenarios with a false alert, and faults late or missed.

| | `huddle` | late | `murmur` | late |
| --- | --- | --- | --- | --- |
| `7d272b6` | 27 of 1,000 | 136 | 16 of 200 | 61 |
| huddles; a second search without the first pick's level; an inquiry starts where all its files are whole | 3 of 1,000 | 83 | 2 of 200 | 20 |
| shares fitted finely; rivals keep the other faults; no alert once the loss seems over | 4 of 1,000 | 7 | 5 of 300 | 12 |
| a known fault's links lose their crossings with their clues | 0 of 1,000 | 6 | 0 of 300 | 11 |

- **The search is greedy.** It picked both leaves first, and then three ToRs gained too little to be picked at all.
- **A file holds 96 clues.** The rival's older ones were gone while their crossings stayed, and so cleared it.
- **Twelve shares are too few** for 200 drops: the gap to the nearest was worth more than the margin. Only theories that
  have gained 30 are refined. Refining all of them made the background order more probes than its leads sent.
- **A closed clue was not neutral.** When the twin was named, its clues stayed at a rate that could accuse nobody, and its crossings
  stayed in full. That spoke for the ToRs. In seven of the eight scenarios that we read at that step, the false alert
  came within two seconds of the twin's.
- **A fault has an end.** After it, clean probes clear whoever is crossed most, and one stray drop made that news.
- **A long burst is overtaken.** One sent before a loud fault began, and filed after its first clue, was worth 190 against
  the right theory. Only rounds with no clue at all had been dated by their sending; now all are.
- **Bursts that straddle a loud fault's onset** lose different shares, so a leaf's fault fitted best as several bad links, and
  two were named from their sound ends (`mixed`, seed 8009, at `f7abb7a`). Bad links are now named from the end that they share.
- **A flow that a dead spine killed counted as thousands of clean probes at the next leaf,** once its clue was no news. That cleared a faulty
  leaf, and its other spine was named (`rates`, seed 11006, at `b9dfe73`). We first blamed the choice between a link's ends, wrongly.

With fine shares we removed the rule that compares a link's ends one theory each. `rates` then named a sound spine beside
20% of loss, so the rule is back, with the other faults kept in place. We did not show that its removal was the cause.

Three runs on fresh seeds, from `fa88651` to `b9dfe73`, gave no false alert in 2,800 `huddle` scenarios (600 of them with 6 to 12 ToRs
and four leaves in a pod) or in 520 of `murmur`. Of their 9,999 faults one was late.

## The price

`quiet`, seeds 200 to 399, 3,233 faults, before and after all but the dating of rounds: p50 0.336 and 0.342 s, p99 2.04 and 2.04 s.
On seeds 0 to 199, p50 was 0.360 s while a round cross-checked only the newest clue's neighbour, 0.347 s with two neighbours, as
now, and about 0.342 s with huddles switched off. `whisper`'s p50 rose from 3.0 to 3.6 s, and its p99 fell from 32 to 29 s.
On 300 fresh seeds, 1,798 of its 1,800 faults were in time; no probe could show the other two, behind stalled hosts.
Five simulations of `tenth` gave p50 0.295 s and p99 1.15 s, and 0.293 and 1.12 s with huddles switched off.

## What is left

All the ToRs of a pod, losing alike and eating their copies, look exactly like all of its leaves. No probe can tell, and the
fewer faults win if they win by the margin: four such ToRs under two leaves would name the leaves. With a difference of
only one fault, nothing is named. That also befalls a switch with just two neighbours on a side, while its twin is at fault.

## Beside a known fault

`huddle` seed 60931 at `fd082f5` named a sound leaf with a margin of 9.2, the only false alert in 448 scenarios. Another leaf had just been
named, and so explained the loss of the ToRs that it shares with this one. Where a known fault touches a neighbour that fits every
clue, the margin must now be 12. That is a higher bar and no proof: the figure was chosen, not derived.

The opposite mistake cost `quiet` seed 25 its alert. A ToR's 0.1% was never named because its leaf had a theory of its own, at 0.01%.
A neighbour now blocks a finding only with a fault at least a fifth as heavy.

## Clean probes from just before the onset

`rates`, seed 13111, at `6ee7f07` with the change to `dossier.py` of `df60123`: 0.2 s after a leaf began to lose 5%, a chip of
the spine above it was named, with a margin of 19.7. One round had straddled the onset. Its burst to stalled hosts lost 21
replies that crossed after it, and the burst beside it had 6,000 that crossed before, by the same leaf and another chip.
Both bear the round's date, so the 6,000 cleared the leaf.

A switch is now not named while the later rounds alone would blame a neighbour instead. That seed then names only the leaf.
Our first form of the rule searched greedily and had no end, and 12 of 710 `huddle` faults were late or missed under it.
It now searches both ways, and for a quiet fault holds only for the first second.
