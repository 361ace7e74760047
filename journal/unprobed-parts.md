# Links and switches that are listed, and not probed

The built topology keeps every port that no probe crosses, and `drain-check`, `between`, `impact` and `mitigated` read the whole wiring.
Such a link may be in use, so taking the last one is unsafe. It may be dead, so nothing is safe or clear by it.
A peer link inside a pair of ToRs bears only on that pair's own traffic.

**The problem.** See [SITE1](bugs/SITE1.md) and [SITE2](bugs/SITE2.md). The links between buildings are now [probed](fabrics.md). What follows still holds for ToRs' peer links, and for stored topologies.

| what a drain could do about them | why not, or why |
| --- | --- |
| be `unknown` in any topology that has one | every site with MLAG would never get a `safe` |
| add them to the count of paths | that counts ways up, and such a link leads sideways |
| **be `unsafe` if it parts two racks even with all of them up; `unknown` if two racks lose a shortest way, had one over such a link, and keep none without** | it is judged beside the other maintenance, beside what is seen to be out, and beside all that is absent. The second finds a rack that lives on its peer link because its uplinks are shut |

A switch that hangs from racks keeps what those keep, so a spine's drain stays `safe` for it. Only a drain of such a rack, or of that link, is judged.

**Size.** The searches start from one of each set of switches that have the same neighbours, and a peer link gives every ToR a neighbour of its own. But a link whose two ends have the same other neighbours shortens no way except that between themselves, so it is left out of the search.

**The fingerprint** covers the new tables. It is unchanged for a topology without such ports. Leaving them out of it would have given one fingerprint to two wirings, and the ledger keeps only the first.
A topology that an earlier release stored has only the sentence, so its answers are `unknown` until it is applied again.

**Cost.** `between` is never `clear` for hosts under both ToRs of a listed peer link, which includes any two servers that are bonded to that pair.
