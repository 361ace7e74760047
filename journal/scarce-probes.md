# Faults behind policers

What an overrun policer may have dropped is now no evidence against any switch, and a policer's limit is learnt in one review.
On unused seeds it pages 85.7% of `production` faults in time against 83.1%. It acts only once a policer has been met.
**It is half of what [the decider by experiments](experiments.md) gained.** Its marks by segment were not moved here, and quiet faults under policed mirrors are still missed.

## The problem

The core paged 557 of 631 faults in time on `production:8200000-8200039`. Nearly all of the 74 misses were in runs with policers.
We cut 21 waves of faults out of those runs, from 6 s before each wave to 10 s after it, and followed each missed fault's trial once a second.

| what the traces showed | example |
| --- | --- |
| Limits on loopbacks were wrong for up to 10 s | A policer of 6,000 a second was given 22,700 in one run, from what had passed before it was set, and 1,400 in another |
| Leaves got limits that they do not have | One in a hundred of a ToR's cut runs lacks the ToR's copy, and seems cut at the leaf |
| A policer's drops made a suspect of every switch | 50 trials at once, aimed at the wrong probes. A faulty ToR waited 6 s for its turn |
| The same drops used up the work that weighing may take | Trials went unweighed for 4 to 8 s |
| Suspects that lost probes got no more than those that did not | 500 to 3,000 probes a second each. A page takes about 12,000 |
| A leaf that dropped everything on its way up was not paged | Most of the switches that had last copied its losses were policed ToRs |

## What each change gained

Seven of those waves have 50 due faults. They were chosen for their misses and tuned on, and each cell is one run: differences of three are chance.

| change | in time, alone | with all but this |
| --- | --- | --- |
| none | 24 | |
| **A policer's drops are no evidence,** in the screen or in a weighing (`screen._may_be_policed`, `nearby._may_be_policed`) | 36 | |
| **Truer limits** (`policers.py`, `room.py`): an overrun policer passes what it just did; a single probe passes as often as the first of a run; no limit from a missing copy; any suspect's overrun mirror gets one; a ToR's copies are counted by its setting | 32 | |
| What a switch eats from above is judged by the policers above it (`policed.may_be_policed`) | 27 | |
| A large fleet's rules for withdrawing suspects, and for not clearing one that had too few probes | 26 | 44 |
| Sharing by rank: suspects that lose probes get 80% of the room, and stop probes that show nothing | 24 | 39 |
| all five | 47 | |
| as kept, after the mends below | 43 | |

So sharing by rank gains nothing until the rank means something. A large fleet's rules have shown no gain that is beyond chance; they were measured only after they had been kept.
On 13 waves, these seven among them, the code as kept pages 64 of 83 in time, against 43.

## On unused seeds

From 9100000, against 2a57ba4d. The new tree is e4f2b9b2 less ten minutes of other changes. It also has that day's earlier fixes, such as [OUT11](bugs/OUT11.md).
Each cell is old / new. Host ports are not among the due faults.

| campaign (runs, due) | in time | never | sound switches named |
| --- | --- | --- | --- |
| `production` (24, 391) | 325 / **335** | 50 / 43 | 0 / 0 |
| `real-gear` (6, 111) | 97 / 98 | 13 / 12 | 0 / 0 |

- Six `production` runs gained and one lost. Resampling the first 20 pairs to end gives 0.9 to 5.2 points (90%).
  Their p50 was 1.55 / 1.44 s, with 1,196 / 1,148 thousand copies a second.
- Six old runs had a false kind, link, all-clear or `healthy`, or a storm of updates. None of the 24 new runs had one. Other fixes may share in that.
- Twelve `innocent` runs of the new tree had no false statement. Five had a late notice, as they do with the old tree.
  A later seed, `innocent:9100013`, pages sound switches with both trees, two with the old and four with the new: [TRU13](bugs/TRU13.md).
- The runs in which every mirror is policed at 10,000 or 20,000 copies a second gained next to nothing. Three of them have 23 of the 56 misses.
- `tenth-production`, which has no policer, passed once on real processes: 60 of 60, p50 1.6 s, worst 5.6 s, 4.0 cores.
- The aims were 99% of `production` and 97% of `real-gear`. **Neither is met.** The other campaigns were not compared.

## What failed, and wrong guesses

- **The tuned waves flattered it.** They lost half of their misses, and unused seeds a sixth.
- **Keeping a policer's drops out of the screen alone,** with ranks and most of the truer limits, took 40 misses to 35. Trials still went unweighed.
- **Pausing every quiet suspicion while a policed suspect loses probes** went against a test that lets them run. Taken out.
- **Rank for every suspect that loses probes** gave the room to the neighbours of a dead link, which was then paged as its whole switch. Outages now earn no rank.
- **Withdrawing a suspect that had lost marked probes** made a spine's page 11 s late. Such a suspect now stays.
- **A policer that was supposed for one dead link** left too few probes to prove that link. None is now supposed for loss at one port.
- **Too few controls** left heavy loss before stalled hosts unpaged. A policed suspect that has lost enough now gets four times as many.
- We feared that [SCALE1](bugs/SCALE1.md) would move most pinned simulations. It moved about seven, and policers 40.

No rule of the core became needless, so none was deleted.

## Not done

- **Marks by segment.** This core's weights and counts assume a copy at every hop of a path, so it would need new evidence, not only new packets.
  They are the one known way to do better under policed mirrors: a probe that crosses a switch east-west costs its mirror up to six copies. 2a57ba4d has the prober's side. [scarce-copies.md](scarce-copies.md) has what was tried instead.
- **A twin at the same moment.** The core already sends controls round a suspect and asks for witnesses. Twins did not keep the other decider from its two false pages.
- **Loopbacks in the baseline for policed ToRs.** Without them, nothing screens a leaf's east-west way.
- **Short outages** still lose to a supposed policer or deep queue.
- In `production:9100009` a ToR that drops 99% as packets leave, with ERSPAN I and no egress copies, is paged by neither tree. It is taken for a policer above silent hosts.
