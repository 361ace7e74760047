# Spending scarce mirror copies

Where every mirror is policed, we tried five other ways to spend marked probes. **None is on main:** on unused seeds the best paged 138 of 202 faults in time, against 141.
Marks by segment were not built. The audit's late faults had been put down to the same cause, but in a simulation of it
most were [beside a prober that loses probes](#the-audits-misses-had-other-causes). That is mended.

## The misses, by cause

Twelve `production` runs of 148eb055, from seed 9500000, chosen for having policers. Each due fault's trial was logged once a second. Host ports are left out.

| runs | due | late or missed |
| --- | --- | --- |
| 5 with every mirror policed at 10,000 or 20,000 copies a second | 72 | 23 |
| 3 whose ToRs all police IP-in-IP | 62 | 9 |
| 4 with policers only at some ToRs, or of the ToRs' mirrors | 74 | 3 |

About a sixth of all runs are of the first sort. In 21 of those, 118 of 360 faults were late or missed, and a script sorted them by how far their trials got:

| how far | before | with the first three changes below |
| --- | --- | --- |
| on trial for under 6 of its 10 s | 33 | 45 |
| under 10 marked losses | 36 | 25 |
| a rival explained them as well | 23 | 21 |
| proved, but not shown to be `critical` | 26 | 14 |

Ten of those 21 runs were tuned on. Only 5 of the 118 were of 1% or more. No step loses most of them, and what the later steps gained, the screen lost.

## What was tried

Each acts only once four mirrors above the racks are known to be policed. Every layer keeps one DSCP, so it cannot matter whether a switch copies the outer one inward.

1. **One way.** A crossing passes its suspect three times, and a fault is often on one way only. Loopbacks to a lower neighbour, by a given link in one direction, pass it once.
   By our count that gives 2.25 times the evidence for each of the suspect's copies. Suspects near a page also get what the others leave.
2. **No idle flood.** Watches and suspicions of quiet loss keep within every mirror's limit, the borders' too.
3. **No flood below the top.** So do all other streams, at every level but the borders.
4. **Unmarked probes** through each suspect and watched switch, counted by the screen. They cost no copies.
5. **A keener screen.** A path's noise counts for at most 0.02% until a trial has cleared it. The traces showed faults becoming their own noise within two seconds.

Ten runs with every mirror policed, 158 due faults. Each row is one run of each, so differences under ten may be chance. The last two rows are on a later base.

| variant | late or missed | mean time to page, counting 10 s at most | thousand copies a second |
| --- | --- | --- | --- |
| as it was | 57 | 6.10 | 309 |
| 1, 2 | 48 | 5.62 | 253 |
| 1, 4, and doubtful suspects within every limit | 48 | 5.53 | 233 |
| **1, 2, 3** | **41** | 5.39 | 200 |
| 1, and every stream within the whole of every limit | 48 | 5.81 | 165 |
| 1, 2, 3, 4 for watches, the whole of each limit, and longer counts | 46 | 5.43 | 210 |
| 1, 2, and 3 for suspects only | 58 | 5.84 | 227 |
| the same with 5 | 50 | 5.77 | 231 |

With 1, 2 and 3 the mirrors' missed copies fell from 73% to 41% at the borders, from 34% to 8% at the spines, and from 24% to 9% at the leaves.

## On unused seeds

The first eleven seeds from 9600000 with every mirror policed at 20,000 or less. One tree, with the change off and on.

| | in time, of 202 | p50 s | thousand copies a second | switches `partial` | runs with a false detail | sound switches named |
| --- | --- | --- | --- | --- | --- | --- |
| off | **141** | 4.56 | 328 | 40% | 2 | 0 |
| 1, 2, 3 | 138 | 4.38 | 211 | 45% | 2 | 0 |

So the 41 above was the luckiest of seven. Change 1 alone, on five of these seeds, had 54 of 70 in time against 56.
Changes 2 and 3 also starve the watches: `test_a_sound_fabric_with_policers_reads_healthy` failed, though [L15](bugs/L15.md)'s case of policed mirrors passed.
Since it lost here, `real-gear` and `innocent` were not compared. No rule became needless, so none was deleted.

The branch `scarce-copies` has 1 to 3. `scarce-copies-unmarked` and `scarce-copies-screen` have sketches of 4 and 5.

## Why not marks by segment

They would chiefly unload the mirrors above a suspect. To bound that, we ran the eleven unused seeds with no policer at all on the borders and spines, on a somewhat later tree.

| late or missed | ToRs (94) | leaves (39) | spines (59) | borders (10) |
| --- | --- | --- | --- | --- |
| every mirror policed | 29 | 6 | 22 | 4 |
| only the leaves' and ToRs' | 27 | 4 | 1 | 0 |

So the upper mirrors are not what keeps ToRs and leaves from being paged. At most the 26 misses at spines and borders could be won, and their own policers would remain.
That is about two points over all of `production`. The rest is by reading:

- This core places a loss by the copies that are missing after it. A loss is as good as unplaced unless about three mirror points beyond it were to copy it. Without egress copies, that is a ToR's whole way home.
- A host's reply has its probe's DSCP all the way home. So routed probes, which most ToRs' trials need, would still load every mirror.
- A ToR's own mirror gains nothing, and 55 of the 118 misses were at ToRs.
- SONiC on Broadcom chips keeps the inner DSCP only on leaves, so there a mark could not begin below the borders.

The decider by experiments did not need the upper mirrors at all, since an unmarked twin cleared the rest of the route. Its gain may lie there, more than in the copies that it saved.

## The audit's misses had other causes

In the audit only the ToRs' mirrors are policed. We simulated its run `crowded` for 31 s without failing nodes, with all its quiet ToR faults begun between seconds 3 and 20.
That puts more of them beside the prober that loses 0.2% than the audit does. The audit itself was not run for this.

On seed 470001 fourteen of 27 faults were overdue when we stopped the run. Thirteen of those ToRs were not even suspects, and all were that prober's.
It now leaves its racks to the others ([L13](bugs/L13.md)). Then 26 of the 27 were in time, and 61 of 64 on the unused seeds 9600001 and 9600002.

The traces showed two more causes. The branch `large-fleet-weighing` mends both, for large fleets only, each with a test.

| cause | what it did | with the mend |
| --- | --- | --- |
| A weighing supposes at most 24 causes, and 33 without the suspect. Beside a pod whose hosts police their resets it needs 40 to 60 | those left out go to whichever explanation is grown last. One fault's margin went between -115 and 16 for 6 s | with no cap the same weighings give 7 to 47, for up to half as much work again. No sound switch got over 4 |
| A mirror's first limit is read from part of a report | the quartiles were 12,800 to 17,900, for a true 20,000 | started from the others of its level: 17,400 to 20,000 |

Each does what it should, but together they paged no more in time, so **they are not on main.** Two runs cannot show a small gain.

| those two unused seeds | in time, of 64 | p50 s | switches `partial` | false statements |
| --- | --- | --- | --- | --- |
| without | 61 | 3.74 | 16% | none |
| with both | 59 | 3.58 | 23% | wrong probes in one right alert ([CORE4](bugs/CORE4.md)) |

On the second seed the two trees also differ by 20 minutes of other changes. Why more switches read `partial` was not traced.
