# The cluster holds the topology

Every node runs the topology that one record in the ledger names. Only `hopsight topology apply`, or a node that has seen its own file change, writes that record.
Each machine keeps its built file, so a start no longer parses it.
[live-topology.md](live-topology.md) says how nodes take a change in without a restart.

## The record decides

The first design, below, worked out from the machines' files which topology was meant. It guessed wrongly twice: [DAT1](bugs/DAT1.md) and [DAT2](bugs/DAT2.md).
A file's contents cannot say whether it is new or stale. Only a change that was seen can, so each node now remembers its file.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where does a node remember its file? | On its own disk | In the ledger: a machine that returns with an old disk would seem to have been edited. In memory only: stop, edit and start would do nothing |
| What if a machine lacks the new file? | It is awaited, even once it has failed | Only the running ones: a half-done rollout would be applied, days later, by a failure. Giving up after 3 s was built first, and lost a rollout whose last machine was set up anew: [BRD2](bugs/BRD2.md) |
| A node that remembers nothing | It asks only for a topology that the cluster has never had, where files gave the last one, and awaits every node | Never asking lost a file that came with an upgrade |
| Must every machine have seen a change? | No, having the file is enough; but after an `apply` it must have changed | Always: a machine that missed a change would block the rollback. Never: putting one machine's slip right would bring back the file that all have had since before many applies |
| The file and the record both changed between two looks | The record stands | By the file's time: a wrong clock would undo an apply |
| What is a change? | Other bytes, and another fingerprint | The fingerprint alone: a release that builds a stale file differently would apply it |
| The first start | The first prober records its file, as number 0 | No record until the first change: nodes with different files would again have to guess |
| An upgrade from 0.2.0, whose nodes could leave their record for a file | The last view says what was watched, if 0.2.0 wrote it: [BRD1](bugs/BRD1.md) | Trusting that record would undo such a change |

One wrong guess: going back to the remembered file first counted as no change at all. A test showed that this machine then blocked the others for good. It now agrees, without asking.

**Cost.** A changed file takes 3 to 5 s longer. Five kinds of change by file now need `apply`: docs/topology.md lists them. Following the probers, with its three waits, is deleted.

## The first design

There were two sources, the ledger and the machine's file, and machines may come back with old disks.

| which wins | why not, or why |
| --- | --- |
| the ledger, always | a changed file would silently do nothing |
| the later, by the file's time | a machine that is set up anew has an old file with a new time |
| a node that sees its file change applies it | one machine's slip goes to the whole fleet, and a slow rollout of two files goes to and fro |
| **the record lists the fingerprints that it supersedes** | no clock; all nodes with one file agree; an unknown file is a changed one, and goes as before |

A node may start without the ledger, on a superseded file. Its localizer would resolve the alerts of the switches that this file lacks. So every
call to the ledger waits for one reading of the record, and a node that began wrongly starts over.

**The only prober or analyzer restarts with a file that no other has.** The fleet was blind until the others got it.

| option | why not, or why |
| --- | --- |
| a node starts on the topology of the last view | it does not help when the analyzers have the new file and the prober has not; and every cold start with a new file would change over twice |
| whoever is alone joins the others | both sides are alone, and would swap for ever |
| **analyzers and localizers follow over half of the probers** | one side leads. Half is not enough: analyzers that start before their probers would join one stray, and strand the rest |

A running analyzer does not follow probers whose file is older, since those may have come back with an old disk. Both limits now lapse after a wait: see [CHG2](bugs/CHG2.md).

Building the file of 12,000 switches took 8.6 s of CPU, at each start of each node. Loading the kept copy takes 0.07 s.
`topology apply` of that file answers after 14.5 s on one busy core, nearly all of it the check. The gap of a change-over was not measured again at that size.
