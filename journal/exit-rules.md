# Rules at the localizer's exit

**Decision.** Ten of eleven small rules were kept. Each asks for positive evidence before one statement is made.
They mend 9 of the 21 wrong answers that were known, wholly or in part, but do not lower the rate of new ones.
So more rules of this sort are not the way to zero.

## The problem

At 5743450 there were 21 known wrong answers, and each sweep of new seeds found more. The guess was that most were claims made without a test of their own,
and that a few checks just before an alert or notice is written would end them. The 18 that had an expected failure were reproduced first. Three had no test, and got one.

They fell into these classes:

| class | bugs | can probes decide it? |
| --- | --- | --- |
| two sound causes at once look like a fault | N938, N559 | partly |
| a detail was never tested | N550, N773, N918 | yes, but for N918 |
| a state was claimed with no evidence for it | N937, N835, N901, N911 | yes |
| two causes bring the same packets | N200, N115, L19, W2, N872; nearly so, N902 | no: `tests/lab/sim/test_same_packets.py` |
| true but incomplete | N123, N4 | with more probes |
| outside the localizer; or of every class | N943, N543; N325 | |

## What each rule gave

The eleven took 187 lines. No sweep was run with one rule alone: each figure comes from that rule's own cases, or from a log of when it acted.

| rule | gain | cost |
| --- | --- | --- |
| 1. Runs that would be the hosts' losses, but for their ToR's missing copies, need witnesses (N938) | its three seeds. With harsher flicker, a sound ToR was alerted in 0 of 12 runs, against 11 | [N947](bugs/N947.md): 2 of 3,417 drawn faults. Of about 320 first alerts it delayed one and stopped one |
| 2. A fault that also takes the next flow of the same moment is no black hole (N550) | 3 of 3 seeds | none seen |
| 3. Losses that got no row of their own are not counted as spared (N773) | its test | with 1 and 2, two more fields in a loss's row |
| 4. List only probes whose run shows the next mirror working (N918). **Dropped** | its test alone: 2 strays in 732 listed probes, against 2 in 663 | perhaps a wrong list in `production:5300029` |
| 5. Only damaged probes give corruption its direction | `production:5200003` | it says `any` there |
| 6. Fresh probes must show congestion a second time | `production:5200023` | such warnings come 1.7 to 3.8 s later |
| 7. A reply between two stops shows that they are not one fault (N559) | its test, and three more seeds | none seen |
| 8. Any gap that the probers report begins a clean spell again (N937) | its test. It missed the failure of one prober among several: [B-F5](bugs/B-F5.md) | such an all-clear is up to 20 s later |
| 9. `out_of_service` needs loopbacks that were seen to reach the switch's links (N835) | its test, and one more seed | none seen |
| 10. Beside a dead twin, routed deaths are still counted (N901) | paged 2.3 to 3.8 s after its return, in 3 of 3 runs | none seen, in few runs |
| 11. For a switch that is proved down, its open alert shows that its mirror worked (N911) | its test | none seen |

Rule 1 was kept in spite of its miss, because a page for host trouble is worse. The miss has since been mended where loopbacks can visit the ToR.

## All eleven together

Each cell has 5743450, then the rules. The seeds from 5300000 were new, and were run once. Faults that were never alerted do not count as wrong here.

| seeds | runs with a wrong answer | due | in time | never | p50, s |
| --- | --- | --- | --- | --- | --- |
| `production:5200000-23`, which the work used; without rule 5 | 5, 3 | 352 | 304, 300 | 41, 46 | 1.70, 1.63 |
| `production:5300000-39` | 5, 6 | 675 | 592, 591 | 60, 67 | 1.29, 1.37 |
| `innocent:5300000-23` | 2, 2 | | | | |
| `beside-loud:5300000-15` | 3, 3 | 16 | 16, 16 | 0, 0 | 0.89, 0.89 |
| `flickering-mirrors:5300000-15` | 0, 0 | | | | |

Neither named a sound switch. On the 96 new seeds, 10 runs had a wrong answer before and 11 after: six false notices, three kinds, a late all-clear and a list of probes.
A rule that acts changes the rest of its run, so differences this small are largely chance. **The guess was wrong:** the rules mend the cases that they were written for, and no others.

## What failed

- **Proving every alert twice.** A coincidence that repeats is proved twice too: 5 of 6 flickering runs still paged. On `production:5200000-11`, faults in time fell from 176 to 161 of 203,
  those never alerted rose from 24 to 33, and the p50 from 1.7 to 2.6 s. Wrong runs fell from 3 to 0, which is too few to tell from chance. Rule 6 is what is left of it.
- **Testing each direction by its own rate** did not mend its seed. Rule 5 is narrower, and did.
- **Rule 2 on the listed probes alone** passed its test by luck, and made a true black hole change its kind 21 times. It now reads all of the fault's losses.
- **Saying less.** The checks count `loss` for a black hole, and a switch for its link, as wrong too.
- **A stricter test for `down`** was not built. In N200, N115 and L19 the packets are those of a real death, so it would silence that as well.
