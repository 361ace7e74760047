# One list of faults for each alert

A switch's alert resolves only when every fault that was proved during it has been seen to end, by probes like those that it lost.
A new proof replaces an earlier fault only if the two are names for the same losses.
The list is stored with the alert, so a localizer that takes over tests the same faults.

## The problem

A trial had one fault, and each new proof overwrote it. Four special cases had been added for the times when that lost something: `links`, `aside`, `unmet`, and a retest of the weighed fault alone.
Each had its own state and its own way of ending, and only `links` was stored. [CLEAR1](bugs/CLEAR1.md) and [LIFE1](bugs/LIFE1.md) fell between them.

## The design

`Trial.faults` is a list of `Followed`. Each has its own clean spell, odds and retest, and `Following._test` advances them all by the same steps. The first is the one that the trial weighs.
The others differ only in how the alert tells of them: as a part, by naming the whole switch, or not at all.
`Trial` had 71 fields. It now has about 20 of its own, and extends `Suspect`, which has the rest. So a suspect still carries the few that are of a switch with proved faults.

One difference could not be removed. The losses of a listed link are kept out of the weighing, so that the next fault can be fitted, and are counted from the log instead.
Counting every fault from the log would be simpler, but the weighing is what tells a full queue, a policer or a neighbour from the fault's return. That was not tried.

A new proof replaces an entry only in these cases (`fault_list._is_same_fault`):

- it is on the same port or line chip, or the entry is congestion;
- probes still meet the entry, and it could have lost the new proof's probes. A fault of several links does not give way to one link;
- the new fault could have lost the entry's probes, at no far lower rate, and the entry is wide or under 5 s old.

Even so, after 3 s a ToR's fault towards its hosts does not give way to one that loopbacks follow, nor a link to a far louder fault of the switch.

An event stores the list in `open_faults` if it has several entries. If a further fault changes nothing that the alert says, an update is written only to store it.

## Deleted rules

| rule | what covers its case |
| --- | --- |
| `Trial.unmet`, `keep_if_unmet`, `turn_to_unmet`, `is_unmet` | the entry stays in the list |
| `OtherLink`, with its own test, odds and share of told probes | `Following._test` |
| the swap of `aside` after 5 clean seconds, which forgot the second fault, and `_follow_links` | `turn_to_what_goes_on`; nothing is forgotten |
| `link_proof`, `aside_aim` | each entry has its proof and aim |
| forgetting a whole switch's probes while one link is shut | only that fault's own count leaves them out |
| a whole switch's part gave the rate of the link beside it, and `_tell_mended` took that back | the link is a part, with its own rate |
| one stray, and a faulty neighbour's losses, spared a clean spell only in a large fleet | both now hold at every size |
| weighting each lone loss by the probing of its moment | losses over the probes of the spell |

The code did not shrink: the list, its storing and the rule above take more lines than the cases that went.

## What was tried, and what failed

- **The first rule let any wider fault replace one whose probes it could have lost.** In 20 unused seeds a lasting fault was put out of reach, a second came and went, and localizers were killed. Five got a false all-clear:
  a dead ToR swallowed its earlier fault towards the hosts, and was then followed by loopbacks alone. With the exception above those five pass, and so do 14 of 15 more.
  In the last, the ToR's alert for its second fault rightly resolved while its leaf's alert for the shut link stayed open; `no_blind_all_clear` counts that too.
- **Which part comes first.** A reader of the event's own fields loses the far end of a link once the whole switch comes first. Giving the far end an alert of its own would serve such a reader fully, but pages a person twice for one link.
  So above the racks the louder link stays first. At a ToR the whole switch does, since no traffic can go round it.
- **A list keeps false proofs too.** A policer that began beside a bad chip was proved as a 38% fault of the sound chip. The next proof used to overwrite that; now it widened the alert and paged.
  Taking two proofs of one chip for one fault was a wrong guess at the cause, though it stays. Beside a bad chip, heavy loss of loopbacks alone now waits.
- **A wide proof beside an untold link.** That link's losses made the whole switch fit best. Refusing such proofs did not mend the test of three cables; asking two of them did.
  On 12 seeds before that change, 5 named the whole switch for some seconds, against 2 at `ebbdb235`. In three of the five the first proof was already wide, which the list does not touch.
- **A link that was dropped and listed again.** When the whole switch's rate came within a factor of 4 of a listed link's, each update dropped the link and added it back: nine in 0.3 s, in one of 16 more runs with two faults. It is now dropped once.
  In another of those, loss on a whole leaf was listed as its second uplink, and in a third a ToR's second fault was never proved beside a loud uplink. Neither was mended then; see [standing-parts.md](standing-parts.md). None had a false all-clear, and all resolved within 43 s.
- **LIFE3's first tracing was wrong.** The lost runs were in the log all along; the weighing had left them out.
- **Following a black hole by the very flows that died** was not built. New flows meet it at the same share, so their passing shows the same. A black hole for one fixed address or port would need it.

## Measurements

| runs, on unused seeds | result |
| --- | --- |
| 32 with two faults on one switch, a restart in about 40% | no false all-clear. All resolved within 48 s of the last fault's end, 30 of them within 33 s |
| 4 with one fault's class beside another's, with and without the list | the same events at the same times |
| CLEAR1's events | before, the link was lost in 6 of 10. With the list alone it was still a part in 5 of 5, but not the first |

The old code was not run on the 32, nor on those below. The 32 ran before the exception above was added.

## Late all-clears

In 12 runs of `production` and `loud`, drawn out until every alert had resolved, the slowest of 196 took 58 s. It showed the lone losses' bias ([N966](bugs/N966.md)), which is mended.
`may_go_on_unnamed` had a like fault: it set two stray probes against a black hole's runs, and so ended a spell of 31 s. They now count as parts of a run.

With an analyzer failing every 25 s, all 106 alerts of 8 runs took 40 to 53 s. That is by design: after any gap a spell runs to its deadline of 50 s, lest a flapping fault have shown in the gap.
It leaves 10 s of slack, so any unproved losses that restart a spell later than that make it late. This is the likely reason why late all-clears show mostly at full size, where nearly every spell has a gap.
Two changes might help, and neither was tried: to hand a fault's odds to the next localizer along with its spell, and to let only a proof restart a spell. The second risks a false all-clear for a quiet fault that flaps.

## Limits

- Two faults on the same port or chip are one entry, followed as the later was proved.
- An entry that no probe can reach holds the alert until one can, even if it was only an early name for a fault that is mended.
