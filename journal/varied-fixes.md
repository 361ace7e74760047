# Varying the scenarios of earlier fixes

The tests of 25 closed or narrowed bugs were varied at random, by someone who wrote none of their fixes, and checked for false statements.
One run in nineteen failed a check. The false pages, a crash and the false kinds were mended, each with a test.
A test that pins one scenario guards little around it, so this is worth repeating after any change to the localizer.

## How

Each run took one test's scenario, a new seed, and one to three changes. A fault got another stage, direction, rate, kind or end of its link, or began to take its copies.
Or something was added beside it: a shut link, a switch that is off or dead, a mirror's trouble, no IP-in-IP, stalled or absent hosts, or a node that is killed or paused.
Runs were cut to 18 s, and took about 12 s of CPU each.

| | bugs |
| --- | --- |
| varied | ALR1 to ALR4, ALR7, BRS2, CLI11, DET1, DET3, FAB12, L13, LIFE1, LIFE3, N115, N480, N527, NEAR1, NET6, NOT4, OUT20, OUT24, REA3, TRU21, W2, WRG2 |
| not varied, since their files name no simulation | CORE4, FAB4, FAB14, FALS3, FALS4, HOUR1, LIFE2, LIFE6, N918, SRCH3 |
| not varied, as too large | N325 |

No all-clear falls within 18 s, so this says nothing of the fixes to those. What a test does beyond its scenario, such as a change of topology, was lost.

A second search drew a shut uplink, a dead ToR and a killed analyzer together, since that had once been seen to page a sound leaf.

## What it found

| from | what was said | cause | now |
| --- | --- | --- | --- |
| ALR4 | a page for the drained leaf | [a count put the losses on it](bugs/ALR4.md) | mended |
| WRG2 | pages for a sound leaf, and for the sound ToR of a pair | [two biased counts](bugs/WRG2.md) | mended |
| the second search | a page for a sound leaf's link to a dead ToR | a link's alert was let through beside a dead far end, since it names that end. After a restart it came before the ToR's own | the link waits for the ToR's page, which lists it |
| the same | a dead ToR was a black hole on one link, as in `bonds:82400111` | only a fault of the whole switch was checked for silence | no switch is called a black hole while it passes nothing. That seed itself no longer showed it |
| NEAR1 | random loss at a border was a black hole | its spine's dead flows were on two links: the real one, and "unknown" | only known links count |
| NOT4 | `unreachable` at a top switch that forwards | its twin's mirror was not yet measured, and was taken to explain the uncopied probes | nothing that may forward is called unreachable. So a switch that is off beside an unmirrored twin gets no notice |
| ALR7 | the localizer failed | it aimed probes at racks below a ToR's hosts | mended |
| W2 | pages for queues that drop 92% and 95% | too few runs tell them from outages | true, since they list the queue. The checks call them needless |
| ALR7 | an update listed probes that the other bundle lost | not traced | open, in [VAR1](bugs/VAR1.md) |
| ALR4 | `last_hop_loss` for every port of a rack whose uplink lost half | each port was set against a rate for its rack whose probes are counted differently | a port must also have lost twice as many as the others |
| ALR2, ALR7 | a second page, though nothing had grown | not traced | open, in [VAR1](bugs/VAR1.md) |
| CLI11 | a ToR's black hole was dropped from its alert for a later fault of its link | not traced | as [HID4](bugs/HID4.md) |
| FAB12 | a ToR with an alert died, and the page for that replaced its alert | such a page has no trial, so the first fault was forgotten, and the ToR's return ended it | the first fault is still followed, and the alert says so once the ToR is back |

Two pinned tests came to say something false when the draws moved, and were mended too. Spines that sent copies were said to be dead or off, where packets are sprayed.
And a dead spine was `unreachable` for 2 s, while its links read as shut on slight odds.

Five more then paged a sound switch. All were mended.

| test | cause |
| --- | --- |
| two in `test_unlisted_switch` | loopbacks on a leaf's only listed uplink had come to clear it of lost replies, which had left by the unlisted one |
| `test_off_across_a_restart` | a border's link to a dead spine was paged before the spine. It now waits, if the spine has other dead links |
| `test_dead_twins` | a count put full-size losses on a spine that routing went round, as in [ALR4](bugs/ALR4.md). Both counts now share `evidence/no_way.py` |
| `test_piled_up_trouble` | what a bonded ToR ate could be placed only by the leaf whose link to its partner was shut, and so seemed to be on that one link |

In all there were 246 varied runs, of which 13 failed a check, and 60 of the second search, of which 3 did. Neither was run again after the last fixes.
