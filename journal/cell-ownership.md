# Who owns a cell

Each cell has two holders on different machines. Every localizer works out for itself what it should hold, and says so; nothing is elected.
The fitter holder writes, under a term that the ledger fences. A standby takes over after 0.6 s of silence, with evidence of its own.
What must outlast a change of cells is stored by switch name, never by cell number.

## The problem

Three localizers each did the whole fleet's work on one core, so more machines did not help: on ten machines with idle cores, 52 of
300 faults were paged in time. [cells.md](cells.md) is about dividing the work. This entry is about the seams that dividing makes: who
holds a cell, who may write for it, and what happens when a holder, or the division itself, goes away.

## Options

Only the chosen ones were built. The others were turned down by reasoning, so they have no figures.

| question | option | |
| --- | --- | --- |
| who owns | a lease in etcd | A takeover waits for the lease to run out, which a store's election can stretch by seconds. And a new owner starts with no evidence |
| | **a warm standby, and a term on each write** | Taking over costs no call of its own: the first write is refused, and names the term to beat. The price is that each cell's evidence is read twice |
| who holds | a hash of cell and localizer | With 15 cells on 12 processes, chance gives some three times the load of others |
| | cells dealt out in turn among those that are live | Even, but one loss moves nearly every cell, and each needs 9 s to warm up |
| | **dealt out among all that were ever seen; vacancies go to the least loaded** | Even, and a loss moves only the lost machine's cells |
| where evidence goes | senders work out the placement too | While nodes differ on who is live, a holder hears only some senders, and takes the missing copies for losses |
| | **to whoever says that it holds the cell** | One small message from each localizer, twice a second |
| further processes | the operator lists a port for each | It was the first design, and is still there. But an existing configuration got 6 processes for 12,000 switches, each with five cells |
| | any free port, registered in the ledger | No firewall rule can name it, and after each restart the others need up to 4 s to find it |
| | one port, with a proxy behind it | Every byte of evidence would pass one more process |
| | **the first one's port plus 100, 200 and so on** | A process on such a port stands aside until a prober and most analyzers have reached it. Otherwise, behind a firewall, it would seem live to its own machine alone, and take cells that it cannot see |

## What went wrong

In the order in which it was found.

1. **A dead spine's losses were put on a ToR** while the spine's cell had no owner. A cell had relied on the other's word that the fault was known.
   Now a cell that has not been heard for 2 s has its switches tried by the others, which never name them (8cd525f5).
2. **A new holder spoke too soon.** With no evidence yet, it told the other cells that its own had no fault, which withdrew a proved one. It now
   listens for 0.6 s first, and a holder that took a cell over keeps it until those who come back are warm (7fd7b846).
3. **The cluster read ready while cells still moved,** since only probers and analyzers were awaited (698cc6cc).
4. **A renumbering lost what cannot be measured again.** The [remembered facts](remembering.md) went by name, but their key was the cell's number. The first
   cell to start overwrote the record of the switches that had had its number, before their new cell had read it. A switch that died in
   that change could have gone without a page. The first start with several cells did the same to the one record of the undivided fabric. Each division
   now has its own keys, and the old ones go when the new ones are complete. This was found by reading: no simulation changes its topology.
5. **On separate machines, a killed analyzer took its prober's copies with it.** Each share of the lab knew only its own analyzer, so the scenarios'
   `kill` blinded an eighth of the fleet for 10 s, which no anycast address would do. The share now falls back on the other machines.

## What grew with the fleet

| cost | before | after |
| --- | --- | --- |
| each held cell's reading of the alerts, once a second, with 12,000 switches that have had one | 23 ms | 3 ms: it skips the events that it already has. It still grows with those switches |
| nodes' counters in one reading of the views | cells times nodes | twice the nodes: only two cells' views have them |

Heartbeats still go from every node to every other, four times a second. That is in proportion to the nodes for each node, and was left.

Taking on a cell of the 12,000-switch fabric stops its process for 0.2 to 0.3 s (the borders: 0.08 s), and a holder that is silent for 0.6 s is passed over.
So a tick takes on only one.
