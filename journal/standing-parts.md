# What an alert has named stays until its table belies it

A proved link or chip remains the fault's place until other ports lose too, and a second fault is listed beside the first.
A higher rate pages again only if the table shows that it began after the page.
The table counts a probe only in the moments in which its loss would have been counted, which it had not always done.

## The problem

In a sweep of 160 unused seeds at `c837807c`, 14 runs said something false. Eleven of those were an alert's rate, direction, place or growth, and one was an all-clear.
At 12,000 switches about one rate in 300 had been many times too high ([REG4](bugs/REG4.md)). Each was replayed with its table printed.

## Causes

| how it showed | cause | now |
| --- | --- | --- |
| 2% told as 61%, on the bench. At full size it had been 71% and 98% | a probe counted by the share of copies that `Mirrors.shares` gave. After a gap that reads dark until as many copies have come as were missed, and routed probes do not measure it. So the losses counted in full, and their probes at a fiftieth | `Passages` goes by each look's own copies |
| 85% told as 1.9%, and six updates between 3% and 100% (`racked-probers:81000004`, `empty-racks:81000001`) | a later proof read low, since it had counted small probes against bit errors. The table then left out what the fault's own earlier proof had explained, and runs that had lost more than the low rate allows; but it kept their probes | runs are read at the highest rate that the fault has had in the table's span. Loopbacks over a link that seemed shut just then are not counted |
| a second page for `loss`, in four runs | the first rate's count began before the fault, or had set aside the runs that were lost whole | `Rate.share_before` reads the time of the page again from today's table, and growth is measured from that |
| a second page for the whole switch, after a chip (`production:81000016`, `loud:81000003`); a mended link widened (`cells:81000001`) | no chip can have lost a probe whose port no copy shows, so a few of those made the whole side fit best. In the third, three strays did | `search/standing.py` weighs such a fit as the part, unless the table's other ports lose too |
| a second page, for a direction that seemed belied (`production:81000025`) | a dead leaf ate probes whose spine's copy was missing, so they were last seen at the border, going down | where loopbacks go that way, only losses on a known link belie it |
| an east-west black hole said to go up (`cells:81000002`) | a spine's fault had ended two seconds before, and its losses were still in the table | a port is left out if its far end had a known fault in the table's span. Comparisons begin a second before the fault's first loss. A fault that was proved east-west alone is given no other direction |
| an all-clear during 0.01% (`whisper:81000003`) | losses ended a clean spell only above the rate that is sought, which is never under 0.01% | or above half of the fault's own |
| a paged black hole left its alert for a later link of 30%, with no page | the link's proof became the weighed fault, and the alert lists only links beside that | `fault_list.add_beside` keeps the first, and lists the link, which pages |
| 1% on a leaf's second uplink, or on the whole leaf, stayed untold beside 2% on its first, in five runs of six | loopbacks go round a loud link, so the other link fitted no better than the whole side | with 20 losses it is weighed as that link, and listed as "this link or the whole switch" |
| a third, sound link was listed | it was the way out for probes that the second had lost, and only the first was allowed for | every known link is |
| 69% was first paged as 8.6% | the proof's count began before the fault, and at its rate the table set aside nearly all runs | a proof's own runs say how much each loses |
| two or three bad cables were paged as their whole ToR | their counts plainly showed a few links, but the fit to what was left chose another of them, and after 40 losses the wide fit stood | that link is weighed as it is |
| a neighbour read `partial` for 2 s | once the weighed link was mended, a listed one that went on explained nothing | it does while it loses |
| a rate fell, and the next proof put it back | that proof read the whole table again | only probes from after the fall count |
| 3 losses of 319 told as the rate, beside 5 of 13,133 | the worst of many kinds of probe, by chance | a kind is singled out only with eight losses, or three quarters of all |

The first cause was found by reading, and then shown on the bench. The tables of the two full-size cases were not kept, so it is their likely cause and no more. The guard in `rate.py` stays.

## Rules deleted

| rule | what covers its case |
| --- | --- |
| `Events.keeps_to_link`, `beside.loses_alone` | `weigh_in_place`. They kept only the alert's words, while the trial went on with the wider fault and gave its rate |
| `Events.keeps_to_chip`, for a whole side | the same |
| `one_link_of` for losses that all lie on known links, and `_on_link` | the same |

## What was not done

The aim was to choose every link and chip from the table, and to delete `own_links`, `several_links`, `beside` and `retest`. They are still there, and the localizer is no smaller.
The first three also decide whether a link can be *proved*: a fit of the whole switch to two bad links is refused, since their far ends could have lost the same probes. The table has no rivals, so it cannot take that over.
`Alerting._is_on_settled_chip` was deleted and put back, since a test hands the alert a proof that has not been weighed in place.

Choosing links is not what keeps them from being named. In the sweep every bad link that was alerted at all was named exactly. The 12 others had no alert, and 11 of those were a host's port.
In the three that were replayed the hosts' replies and the mirrors were policed, and the ToR's trial spread its few probes over all its ports: one loss in 10 s. Aiming at the NIC that `notices/ports.py` suspects was not tried.

Where a side has two links and the first is bad, a later fault of that whole side is listed as the second link or the whole switch. Only a rise in the first link's own loss tells the two apart.
The analyzers' rows are a sample of each switch's losses, so that would take five seconds or more; it was not built.

In 32 small runs on unused seeds, each with two faults on one switch, 30 passed the checks. One was that case, which `listed_links_true` then refused, and the other the third link above.

A black hole is still followed by new flows, and not by those that it lost.

## All-clears

In one run each of `larkfield-production` and `larkfield-plain-mirrors` at `c837807c`, with two nodes killed, 218 and 228 alerts resolved: half within 42 and 44 s of their faults' ends, and all within 48 and 52 s.
The deadline of 50 s after a gap was left as it is. A flapping fault that shows only in a gap, 19 s into a spell, needs 46 s (`test_flapping_in_a_failover.py`), so a shorter one buys slack with a false all-clear.

## A rise is measured from what the fault was losing when it paged

In `corrupting-link` a page rested on 4 losses of 7,940, half the truth. A later spell of 10 in 1,427 was 14 times that, and paged again. The table's correction of the first rate had been forgotten with its spell.
The spell before the present one now counts too, and the rise is 7 times. The rate of that update was still six times too high. Seven of its ten losses were the link's, close together by chance, and three were a prober's.
The table had taken the best of some thirty places for a rise at the odds that one would need. A rise now pays the logarithm of the losses before it, and that update is not written.
