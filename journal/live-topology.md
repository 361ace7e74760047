# Nodes take a change of topology in while they run

Each applied version of the topology keeps dense numbers of its own, and every round, view and message says which version it is of.
A decider stays on the version on which it began, behind a translation. Where a change touches its cell, a successor learns beside it for 12 s and takes over.
No hot loop changed, neither decider knows of versions, and a fleet whose topology never changes sends the same probes as before.

**The problem** is [CHG1](bugs/CHG1.md). A number is a position: a rack is a range of NICs, a level a range of switches, and all evidence is kept in arrays by those. So one
added host restarted every prober, analyzer and localizer, and nothing was watched for 10 s at 12,000 switches.

## Options

| option | why not, or why |
| --- | --- |
| slots: the ledger hands out numbers in blocks with room to spare, each with a `start` and a `count` | This was the plan. It changes every loop that draws a NIC and every table by NIC or port, in the prober, the analyzer and both deciders. A full block still restarts, and each decider needs code to forget a slot. Not built |
| spare slots as excluded hosts | it cuts every rack's stream into its own rows: 10,000, where a plan has about 30 |
| start the touched cell afresh, one holder after the other | a cell needs 9 s to call a switch healthy, and changes come every 2 s |
| a second prober beside the first, for the new version | it would forget what each NIC has lately got, and which are silent; and both would parse every reply |
| **versions, translation and successors** | it lives in the shell, and treats hosts, switches and links alike |

[cost-of-a-change.md](cost-of-a-change.md) has what came after this: cheaper changes, changed files, and the run at 12,000 switches. The figures here are from before it.

So switches and NICs keep their numbers only within a decider, for as long as that lives. Nothing that people see has a number.

## How each role changes

- **Agreement.** The first live prober picks the version, or each of eight would pick another while changes keep coming. It waits until every live node holds it, with no time
  limit: an analyzer without the version could trace none of its rounds. It then rests four times as long as that took, so changes that come faster are taken together.
- **Prober.** The next baseline round is planned by the new version and committed ahead, as any is. At its first slice every part is made anew and takes over its forerunner's entries.
  The rows of probes in flight are renumbered. A removed NIC keeps a row for 20 s, or its last replies would match nothing and read as lost.
- **Analyzer.** It keeps a set of tables for each version that has rounds, over one ring of traces. A copy does not say of which version its round is, so each set is offered it.
- **Localizer.** Translation leaves out any row that names what the other side lacks, so a loss at a new switch is never put on an old one.
  The probes that such a path carried still count, which understates loss. So where over a quarter of the ports on one side of a switch are new, or any link between two known switches,
  the old decider may still page, but the switch reads `partial` and its alert cannot end.
- **Successors.** One begins at once for a switch or a link. For hosts alone the decider must be 40 s old: some notices need half a minute of evidence, and a successor doubles the cell's cost.
  A cell that nothing touched is renewed after 5 minutes, since the losses of other cells' new hosts are withheld from it.

## Measured

`benchmarks/changing_topology.py`, CPU time on one core, for a ToR and a host added at 12,000 switches:

| | on another thread | holding up the node |
| --- | --- | --- |
| every node: decoding 2.3 MB, and its tables | 0.12 s | |
| prober | 0.28 s | 27 ms, and more for the probes in flight |
| analyzer | 0.49 s | 2 ms |
| localizer, for each cell | 0.28 s | 1 ms; 250 ms if a successor begins |
| api node | 5 to 7 s to check and build the file, in another process; 0.2 s to compare it | 0.09 s to divide it, twice |

**So at that size `topology apply` takes one change in 6 s at best, not one in 2 s.** It is given the whole file. A call that takes only the difference was not built, and nor was storing only that.

`drills/tenth-changing.yaml` is `tenth` (1,200 switches, 60 quiet faults) with 48 changes in 90 s, while a prober, an analyzer and a store are killed in turn. On real processes and eight cores,
one run each; every run paged all 60 faults in time, with no false alert:

| | time to alert: p50; worst | untouched sound switches `healthy` | ... 10 s or more from any node's failure | million probes a second | cores |
| --- | --- | --- | --- | --- | --- |
| one cell, no changes | 1.38 s; 4.13 s | 99.66% | 99.85% | 3.5 | 3.7 |
| one cell, changes | 1.64 s; 6.55 s | **98.04%** | 99.77% | 2.4 | 4.8 |
| `cell_size: 400`, no changes | 1.34 s; 4.16 s | 99.07% | 99.88% | 3.6 | 3.9 |
| `cell_size: 400`, changes | 1.58 s; 4.12 s | **98.98%** | 99.87% | 3.0 | 4.9 |

So alerts were a quarter of a second later, and the aim of 99% healthy was met only away from the failures. The changes cost about a core, of which checking a file every 2 s is a part.
That filled the machine, and the probers shed headroom; a run with cores to spare was not made. In the last run the longest time without a probe was 46 ms, at a change with one prober left,
which made the time up. When the other prober came back, half of the ToRs read `unobserved` in one reading. Their racks also had a gap at that handover without changes, but a shorter one.

In the simulator, with a host changed every 2 s and a switch every 30 s, one seed each and no false alert in any:

| scenario | result |
| --- | --- |
| `cell-owners`, `cables`, `routine-and-faults`, `plain-switches`, `false-all-clear` | every check held |
| `tight-limits` | one of six faults was paged after 11.4 s, where without changes the worst took 8.3 s; and 7% of the sound switches were not `healthy`. Not traced. A successor is not told the policers' limits that its forerunner learnt |
| `dead-switches` | 16% of the sound switches were not `healthy`; it was not run without changes. One fault was missed, of a kind that a smaller run misses without changes too |

## What went wrong on the way

- A cell is named after its first switch, and nodes compared those names. So removing the first leaf of a cell restarted the fleet. They now compare the number of cells and `cell_size`.
- Cells are filled with whole pods in order, so one new switch can push a pod into the next cell. That was first left to restart. It is now a removal in one cell and an addition in the other, whose successor is hurried: [MOVE1](bugs/MOVE1.md).
- The first cell resolves the alerts of switches that the topology lacks. Its decider may be minutes old, and would have resolved those of new switches. The shell now answers for it.
- A simulated test that an old decider gives no false all-clear passed with the guard taken out, since the successor came first. The guard is tested by itself instead.
