# An alert's rate and details come from one table

After a page, hopsight sends a fixed set of arms: probes that differ from the lost ones in one respect each.
The rate, direction, class and size, and whether a link or chip is named alone, are read from their counts, which the alert keeps.
This replaced some twenty rules that corrected a best fit. The price is one more update for many alerts, and details that come a few seconds later.

## The problem

A proof is a best fit to the losses of a count that the search began and aimed as it saw fit. Its rate and details were then corrected by
`extent`, `undercount` and `recount`, one rule for each failing seed. Thirteen open bugs were of two kinds:
a rate divided losses by other probes than those that suffered them, or a detail was the best fit and had never been tested.

## Options

| option | for | against |
| --- | --- | --- |
| Unmarked arms, counted by the prober, as shadows are | no copies, so policed mirrors do not matter | nothing says where one was lost. In a small fabric with several faults, most paths cross two |
| Tagged marked arms, counted by the analyzers, as in [the small decider](small-decider.md) | each arm has exactly its own probes | new messages, and changes to the prober and the analyzers. It could not use the trial's probes, so a first page would have no table |
| **Marked probes as they are counted today, kept by when they were sent** | only the localizer changes. Every marked probe is in some arm, so the first page has a table too | a probe is counted at each of its two ports apart, so a set that depends on both cannot be formed |
| No rate on the first page | simplest | a fault that ends soon after its page would never get one, which the checks of precision forbid |

## What was built

- `evidence/passages.py` logs the crossings of tried switches, each with the share whose loss the mirrors would have placed there.
- `inference/experiment/table.py` sorts those, and the losses whose copies end at the switch, by moment, place, way, class, kind of probe and size.
  A port is left out, with its probes and its losses, if another known fault, a shut link or a silent mirror is beyond it.
- `inference/experiment/rate.py` splits the moments where the rate changed, keeps the latest steady spell, and leaves out the kinds of probe that plainly lose less.
- `inference/experiment/findings.py` compares two arms only in the cells in which both had probes, given how many both lost there. The odds are for a tenth of the loss against the same.
  The bar is e^7, or e^5 for down against up. A likelihood ratio passes e^7 by chance once in 1,000, however often it is looked at.
- `search/experiments.py` asks for an arm only while its comparison is open, for 9 s at most: 20 losses a second each, from 240 to 2,000 probes.
- `inference/experiment/repeats.py` compares two measurements arm by arm, for growth and for a fall.

An update is written only if it changes a detail or the rate. So the stored table is the one behind the last claim, and not always the finished one.
A rise, and the taking back of a detail, still need two proofs, since a neighbour's new fault adds to the table too.

## The deleted rules, and what covers each

| rule | its case | now |
| --- | --- | --- |
| `extent._since_onset`, `undercount._since_onset` | a count began before its fault | the latest steady spell |
| `Recount._drop_steps_before_fall`, `if_below`, `Alerting._may_have_ended`, `_tell_lower_rate` | a fault's end passed for a fall | the same; and a fall is measured only by probes sent since the last rate |
| `Recount.is_as_before` | fewer large probes passed for a fall | arms are compared with themselves |
| `allowing_for`, `is_borne_out` | a second, lower count by chance | the table pools all of the steady spell |
| `extent._at_its_worst`, `_of_routed` | bit errors; loopbacks on a bundle's sound member | kinds of probe that lose less are left out |
| `extent._less_hosts`, `_within_runs` | losses that may be a host's | they are counted apart, unless hosts that drop everything could not make as many |
| `undercount`: ends of runs, unplaced losses, a large fleet's factor | losses that a proof does not weigh | both logs are read, and probes count by the share of copies that arrive |
| `undercount._count_outages` | one outage is many losses | the effective size of the sample |
| `extent`: `is_spared`, `_chances`, `_lost_besides`, `_is_alike` | class and size | the comparison, over all of the switch's losses and not the weighing's |
| `extent`: `is_across`, `_is_one_way`, `_lost_unseen`, `_may_be_one_neighbours`; `Events._direction`; `Proof.has_few_losses` | direction | the comparison. A probe on its way up counts as spared only if it is small, and the loss is not one that would have taken it on its way down |
| `extent._hits_other_classes`, `Events.belies` | a second fault in the spared class | that arm loses more than a sound switch, on more than one link |
| `Extent.spares_other_links`, `Alerting._are_other_links_hidden`, the exemption for hidden links | a link named alone | the comparison with the other links. An alert for a switch is never narrowed to a link that has not passed it |
| `Alerting._may_name_class`, "link alone" | details after the page | the experiment's update |
| `Alerting._tell_mended`, the link's rate in `of_whole_switch` | a dead link read as mild | the link is a part, with its own rate |

Four small rules were kept, since fixed tests need them: turned-back loopbacks, lone replies below a policed mirror, damaged probes, and the baseline's losses in another class.

**Not replaced:** `own_links`, `several_links`, `counted_links`, the rest of `beside`, and `search/other_links`. They choose *which* link or chip a proof is of,
and that fault also explains the neighbours' losses. The table only decides whether the alert may say so. To delete them, the proof would have to be of the switch alone,
with `evidence/known.py` taking its place from the table.

## What it gains and costs

Six faults at once on 23 switches, with two classes, on seeds 82200100 and 82200101, for 12 s. They have eight true details between them. Other changes lie between the two commits too.

| loss | commit | details on the first page, of 16 | after 12 s | wrong | updates, for 12 alerts | rate against the truth |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1% | `ebbdb235` | 6 | 9 | 0 | 2 | 0.64 to 1.71 |
| 0.1% | with arms | 2 | 14 | 0 | 11 | 0.76 to 1.25 |
| 1% | `ebbdb235` | 9 | 11 | 0 | 2 | 0.69 to 1.05 |
| 1% | with arms | 6 | 14 | 0 | 7 | 0.92 to 1.11 |

So a first page says less, the alert ends up saying more, and most alerts get one more update. By design, a fault that takes only large packets is not said to go down.

One sweep of `716d08d2`, on seeds from 82200000: four runs each of `production`, `loud` and `real-gear`, and two each of `links` and `bundles`.
No rate, direction, class, size or link was false, and nothing paged twice. One run was false, for an alert that stayed open over 60 s. Of 164 due faults 148 were in time, and 11 never alerted; 52 of 54 bad links were named.
On the eight runs of `production` and `real-gear`, 95 of 109 were in time, against 96 at `ebbdb235`, which left the same alert open.
At 12,000 switches, two rates were far too high in one run of three ([REG4](bugs/REG4.md)). The arms' cost there was not measured: each cell's arms are held to 6,000 probes a second, by reading.
One reading of a table took 2.3 ms on a hand-built fleet of 1,100 switches. An experiment reads its table four times a second while it sends arms, and then once a second until 9.5 s after the page.

A second lossy link is told as its whole switch if every other link on that side is shut or dead, since nothing can then be compared with it.

## What failed on the way

- **The experiment found its own loss.** With a leaf that polices IP-in-IP, a link that lost 0.4% read 45%: 20 of 43 loopbacks, which were the kind of probe that lost most.
  What a policer may have cut is now no loss of a random fault. For outages the routed probes alone give the rate.
- A rise within one moment was taken for late news, so a border that corrupted 95% was first paged for 0.004%, from three strays. It now counts if it has most of the losses, and its interval reaches 100%.
- Weighing each row as one sample hid a fall from 5% to 0.2%: the few rows of the loud spell stood for thousands of probes. Their sum is exact, so it now counts for more.
- Under a budget of 150 probes a NIC, the arms of one page made another fault late. No arms are sent if the budget is less than one suspect needs, and such a site gets few details.
- Without IP-in-IP, a 10% black hole for replies fell to 0.6%, as only some of its runs are placed. No fall is told there.
- Replies that a dead spine took by an unknown link made a leaf's 0.1% read 34%, again as the kind that lost most. A loss with no known link is now left out if any link on that side is,
  and a whole switch keeps every way and kind that loses about what was proved.
- Outages were said to take mainly large packets, while the table showed 3.7% for both sizes: few moments had both. The totals must now agree.
- A chip with one link on each side was told as either link, since the other links of that side were spared. The chip's links on the other side are now an arm too. That was [DET1](bugs/DET1.md)'s cause.
- East-west faults were said to go down, from one neighbour's losses or from their own with copies missing. Where east-west probes are lost, a way must lose about as much, and on more than one link.
- Where packets are sprayed, a dead spine's losses made a ToR's rate four times too high. If most routed losses have no known next hop, the loopbacks give the rate.
- Details and lower rates repeated a warning for a fault that was due a page. A warning is now updated by its experiment only if its whole interval lies below `alerting.critical`.
- The reshuffled probes showed an older fault: four halved repeats, from a spell of random loss, kept a black hole that followed from being named. They are now forgotten after deaths in eight moments with no survivor.
