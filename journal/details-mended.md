# An alert's table holds only the fault's own losses, and the probes that could have suffered them

Most wrong details came from three things in the table: a neighbour's losses, probes from after the fault's end, and probes or losses without the other.
Each is now left out where the table is read. Of four modules that were to be folded into the table, one was.

## How they were found

One sweep of `7f78eea2`, on seeds from 84100000: five runs of `production`, four of `bundles`, three each of `dual-stack`, `loud` and `real-gear`, two each of `links`, `ipv6`, `beside-loud` and `bonds`, and one of `neighbours`.
One of `cells` was stopped unfinished. Of the 27, one said something false: a rate 6 times too high. None named a sound switch, resolved a lasting fault or read falsely healthy. It took 140 core-minutes, and was not repeated after the fixes.

Cutting a known bug's scenario down to three or four events found far more for its cost. At 10 to 40 s a run, it showed two false pages and a false warning that had each been seen once, or only by reading.
The alerts of twelve runs at full size gave the rest, for no cost at all.

## What changed

| what was said | cause | now | by itself |
| --- | --- | --- | --- |
| total loss was "mainly large packets" ([TWIN3](bugs/TWIN3.md)) | probes from after its end counted as spared; and an arm had more losses than probes | arms are compared within the fault's spell, and have no fewer probes than losses | that test passes only with the second |
| 0.1% as 0.59% (`dual-stack:84100002`), and as 0.27% ([EVID1](bugs/EVID1.md)) | a ToR below ate the probes, unproved or proved only on its other link | the link on which the same kinds of probe fare 2.5 times worse is left out | 0.05% and 0.1% |
| 0.12% as 0.7% (`corrupting-link`) | the best of thirty places for a rise was taken at the odds of one | a rise pays the logarithm of the losses before it | no such update |
| 2% as 0.3%, at full size | routed probes counted at a ToR where none of their losses could | they are left out | shown on the bench only |
| 0.1% as 0.38%, at full size | four losses were all of small probes, which were then singled out | that takes eight | shown on the bench only |
| a second page for the direction ([SIX2](bugs/SIX2.md)) | a gap in the copies | such losses belie nothing | one page |
| the same for a link (`real-gear:64200008`) | 8 probes came in by it and vanished beyond the switch, beside a leaf with a black hole | they belie its direction only if their next hop is known, and no known fault may have had them | one page |
| no page for a spine's new fault, at full size | 45 s before, a link's page had listed the spine as a cause | that covers nothing once the link has been clean for 10 s | it pages |
| a shut link was paged ([SIX1](bugs/SIX1.md)) | a neighbour's rate swung with the size of its probes | it stays shut beside such a fault | 0 of the 2 runs that had failed |

## What failed

- **Comparing neighbours with the rate that the alert gives.** That mended EVID1, but not the sweep's case, whose neighbour was never proved. It was replaced.
- **Seeking the worse link over the whole table.** A neighbour's fault that is a second old is thinned by nine clean ones. The last 1.5 s are now searched too.
- **Listing the uplinks of any dead switch whose twins show no life.** Without IP-in-IP every spine seems lifeless, and leaves that die together are each to be named. It now takes a switch with no twin.

## Folding the rules for links into the table

| module | outcome |
| --- | --- |
| `inference/beside` | deleted. Two of its three answers were never read, and the third is `Findings.may_be_wider`. Pooling the other links failed a test at a factor of 2 and of 2.5, since two equal links had lost 70 and 21; so each must have lost, as before. The table also held what a ToR's full queues dropped on its other uplink, which kept a bad link unpaged; congestion now counts as no wider fault |
| `inference/own_links`, `inference/several_links` | kept, and not tried. They decide whether a fault can be proved against its links' far ends, which is before there is a page. The table has no rivals |
| `search/retest` | kept, and not tried. It counts probes for 30 s after a fault, for every open alert. A table spans 10 s, and its readings already take a fifth of a large cell's CPU |

## A second fault that no probe can place

[HID4](bugs/HID4.md) is still open. Its second fault gives the same packets whether the ToR or a leaf has it, so a true update would have to say "at this ToR, or on one of its uplinks", with no proof of either.
Only a group's page may do that today, and only for total loss. The ToR does not read healthy meanwhile, but it gets no notice for that loss.
