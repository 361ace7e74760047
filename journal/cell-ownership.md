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

With 15 cells, 50 open alerts and 20 clients (`benchmarks/console_load.py`, on two cores that other work shared), an idle API node took 0.04 cores. At the
median `/status` took 3 ms, `/coverage` 12, `/metrics` 16 and `/switches` 23, and an alert was on the screen 0.37 s after its commit. That run missed two of the
benchmark's limits: the first view took up to 1.36 s, and requests 259 ms at p99. The commands took 1.2 to 2.4 s. It was not repeated on idle cores.

## Owners that fail, on real processes

`benchmarks/cell_owners.py` on `tenth-production`: its 60 faults, and one more in the owner's cell as each failure begins. All runs had eight cores, which is
too few: the probers fell to a fifth of their pace, and localizers took 0.6 to 0.8 of a core each in the runs with 13 cells. So they show what is wrong or repeated, but not how quick it can be.

| run | paged in 10 s | false, repeated or out of order | the fault under each failure: first alert, in s |
| --- | --- | --- | --- |
| 13 cells, UDP, cores shared with other work | 46 of 66 | 0 | pod: kill 9.7, pause 5.3, cut 6.6; spine: 5.7, 5.7, 3.5 |
| 13 cells, rings | 54 of 66 | 0 | 3.9, 5.6 (a page at 10.3), 6.7; 3.8, 5.4, 3.3 |
| the same, with standbys giving way (below) | 50 of 66 | 0 | 3.6, 11.2, 6.6; 5.8, 4.8, 5.5 |
| 6 cells, UDP, `hopsight fleet` on loopback addresses, shared cores, no cuts | 57 of 64 | 0 | 3.7, 5.5; 3.1, 2.9 |

In every run at least one of the other faults never got its page. In the third, one alert was still open 60 s after its fault.

**A wrong guess.** Around a failure, a cell sometimes had no view for over 3 s and read `unobserved`. The survivors had just taken on half as many cells again, and share
their time equally, so I let an owned cell have four times a standby's time. The gaps were as many (three readings, against four), and fewer faults were in time.
It was taken out. That is one run each, on cores whose speed varied.

## Faults above the pods

36 random faults of a spine or a border, in the simulator, with a cell for each pod and plane: loss from 0.1 to 40%, black holes, corruption and dead switches, most
of them eating their copies, under each ERSPAN type, with and without egress copies. In 18 no cell heard another, and each fault got exactly one alert, on its
own switch. In the other 18 the faulty switch's cell had no owner, and no switch was named.

## Campaigns, with one cell and with many

Few runs finished, since a run with many cells takes twice the CPU.

| same seeds | one cell | `cells-1` |
| --- | --- | --- |
| `innocent`, 7 runs: false alerts; failed checks | 0; 5 | 0; 6, the extra one a `hosts_off` notice that never came |
| `production`, 3 runs, 47 faults: in time; never; false alerts | 37; 8; 0 | **28; 18**; 0 |
| `failures`, 1 run with no fault due: problems | 0 | 0 |

So cells are worse, and in all three `production` runs too few sound switches read healthy, most often borders. One run was looked into: see [the bug](bugs/CELL1.md).

Later, other seeds still showed that. In `production` one cell paged 58 of 64 faults in time, and `cells-1` 54 (seeds 9400003-5). In three runs of `failures` both paged all 15 or 16 that were due, and cells
failed `healthy_when_quiet` once more. In six of `innocent` cells had one more late notice; seed 9400004 had the same false page with and without them.

## Owners that fail, at full size

    python benchmarks/cell_owners.py larkfield-production.yaml --set '{seed: 4001, duration: 120, record: {sample: 997}}'

One of six analyzers' machines fails for 6 s in every 19. A virtual machine of 32 AMD EPYC cores had the lab too, and the relay that makes cuts possible, which took 0.6 of a core. Two commits ran alternately, by the acceptance checks.
**The fault under each failure was paged in time, 36 times of 36, and no alert was false, lost or repeated. But every run failed:** five or six of the other faults were late.

| commit; seed | the pod's owner killed, paused, cut: s | the spine's | in time, of 249 | p50, p99, worst s | also failed |
| --- | --- | --- | --- | --- | --- |
| b13a591c; 4001 | 5.0, 4.3, 4.8 | 2.1, 8.3, 3.4 | 243 | 4.4, 13.1, 20.3 | [`no_false_all_clear`](bugs/CELL5.md); the lab began three events late |
| b13a591c; 4002 | 6.3, 3.4, 2.9 | 3.7, 4.3, 3.2 | 244 | 4.0, 11.2, never | |
| b13a591c; 4003 | 4.3, 2.8, 4.7 | 3.1, 5.4, 3.8 | 244 | 3.9, 12.4, 14.3 | one alert [open too long](bugs/N966.md) |
| 185706a1; 4001 | 3.0, 3.5, 3.7 | 2.4, 6.1, 6.7 | 243 | 4.1, 14.0, 17.0 | [only one of an alert's three probes bore it out](bugs/CELL5.md) |
| 185706a1; 4002 | 3.1, 3.4, 3.4 | 3.1, 4.0, 3.1 | 243 | 3.9, 12.9, never | |
| 185706a1; 4003 | 2.6, 4.5, 3.6 | 2.7, 3.8, 3.2 | 243 | 3.7, 15.8, never | four alerts open too long |

The machine was full, and sent only 23 to 25 million probes a second. Of each run's four slowest faults, 12 of 24 were outages of 2 ms. The four alerts that are known to have stayed open were of faults that ended in or just around the pause at second 31.
On `tenth-production` with cells of 600 switches and eight cores, one run passed: 66 of 66, the six under a failure in 1.0 to 2.7 s.

## Where a failure loses its seconds

Both holders' trials were traced four times a second, in a drill of 30 of Larkfield's pods with four analyzers on eight cores (102 of 103 in time).
**The takeover itself is not it:** the standby was in charge 0.4 to 0.9 s after a kill or a cut. The machine's analyzer is.

| what happens | cost | what was done |
| --- | --- | --- |
| Every look in the fleet waits for a paused or cut-off analyzer, and the rounds that it owned are lost | 1.2 to 2.5 s | Nothing |
| Its switches' mirrors are dark for a second. Those looks come all at once, so no pass saw the gap, and what a suspect lost in it seemed dropped before its copy. That fault fitted best and could not be proved | 7 s in the one late fault | Such a trial counts afresh. In five made-up cases the proof took 0.6 to 2.0 s after the gap, against 1.1 to 2.5 s |
| A proof falls in that second. It was held for want of a mirror, and the fault was then only followed, without the controls that another proof needs | the page | It is proved afresh once the mirror is back ([CELL6](bugs/CELL6.md)) |
| A holder that woke took its cell for 0.1 to 0.4 s with no evidence, since the other seemed dead | it may withdraw orders and word of faults | It listens for 0.6 s first |
| A holder that has come back takes its cell again after 9 s, and then had 9 to 11 suspects that might page, against 3 or 4 | about a second of thinner probes | Nothing |

At full size, as above, alternately with the commit before. These runs had the second and the fourth, and [cheaper localizers](localizer-cost.md). The third was found by them.

| seed | in time of 249, before | after | p50, p99, worst s, after | the six under a failure, s | by the acceptance checks |
| --- | --- | --- | --- | --- | --- |
| 9892 | 247 | 249 | 3.3, 8.9, 9.7 | 2.3 to 4.0 | pass |
| 9893 | 248 | 248 | 3.2, 8.2, 16.5 | 2.0 to 3.3 | fail: also one spine's alert open too long |
| 9894 | 245 | 245 | 3.2, 12.0, never | 2.6 to 4.1 | fail |

So no gain in time is proved. Of the slowest faults that were traced, most began between seconds 69 and 96, and a border's fault, which doubles the fleet's boosts, begins at 80. They became suspects only after 3 to 8 s.
