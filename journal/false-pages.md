# Pages for sound switches, where trouble piles up

A loss that a missing copy places is counted against the echoes of louder losses, in one place: `inference/echoes.py`.
A control counts only if it was seen to pass, and a death whose link is guessed gives way to what copies show.
`benchmarks/false_pages.py` is the search that found the cases.

## The search

The campaigns keep events apart, so that each fault is due an alert. Nineteen of their runs with a large fleet's rules named no sound switch.
The search puts two to four harmless events in one pod, mostly beside a fault, for 10 s. A run costs about 15 s of CPU.

| on the same 370 seeds, from 63100000 | runs with a false page | faults named |
| --- | --- | --- |
| `a1d2b46b` | 16 | 159 |
| with the mends below | 3 | 160 |

The mends had seen 15 of those 16, so this shows their cost and not the rate that is left. Two faults were named 2 and 3 s later, and no run gained a false page.
Two of the three were mended afterwards ([PILE6](bugs/PILE6.md), [PILE9](bugs/PILE9.md)), and [PILE8](bugs/PILE8.md) is open.
On 120 unused seeds of the first setting, from 63100500, all the mends together gave no false page. The old code had 9 in 256 runs of that setting, on other seeds.
At `a1d2b46b`, 30 runs of [TRU13](bugs/TRU13.md) with sprayed packets, and 30 of overloaded hosts, named no sound switch.

## What was chosen

| cause | mend | what lost |
| --- | --- | --- |
| echoes of louder losses ([PILE1](bugs/PILE1.md)) | one count, for every mirror point | a rule for hosts' drops, and another for sprayed replies. Each mended its own seed; the count replaced both |
| a mirror's share was 47 s old | unmeasured means a quarter missed, in that count only | the count with the shares as they stood: the spine was still paged |
| loopbacks were counted and their losses left out ([BRS3](bugs/BRS3.md)) | some must have passed | |
| a death is shared among links by guess ([SRCH4](bugs/SRCH4.md), [PILE2](bugs/PILE2.md)) | the count of deaths, and replies that are seen to cross, overrule it | |
| an unlisted switch ([N423](bugs/N423.md), [ALR5](bugs/ALR5.md)) | compare what passes with what listed neighbours copy | a threshold on each mirror's share |

The older rules for echoes, in `located.py` and `controls.py`, were kept: they also cover several missing copies in a row, and taking them out was not measured.
`localizer/alerts/far_ends.py` stays too. It is no doubt about evidence: a ToR's loss and that of all its leaves' ports give the same packets, and it says who waits for maintenance.

## A large fleet's rules

None of them lowers a bar of `proof.check`. They thin the rivals' losses to two rows of a kind and search less for other explanations, so the controls that read the whole log matter more there.
Two compiled loops in `nearby.py` read the threshold themselves, so the variant `large-fleet` had never run their rules. They are now told.

## A far end that was cleared by probes whose losses were too old

A ToR ate 0.1% of its probes. Its loopbacks went by one leaf until half a second before they went by the other, whose link to the ToR was then paged (seed 63500002 in `test_changing_topology.py`).
The ToR's other link seemed spared: its count of probes fades slowly, but its losses were read for only the last half second. The far end must now also be clear by the half second before, if that has ten losses or more, against e times the probes.
A wait for the far end's own trial did nothing, since that trial had just been counted afresh. The ToR's long wait before this, while only one leaf carried its loopbacks, is unchanged.
