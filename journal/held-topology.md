# The cluster holds the topology

`hopsight topology apply` stores a checked topology in the ledger, and every node takes it from there.
An analyzer or a localizer with no prober on its topology follows the probers, and each machine keeps its built file, so a start no longer parses it.
[live-topology.md](live-topology.md) says how nodes take a change in without a restart.

## Which topology a node runs

There are now two sources, the ledger and the machine's file, and machines may come back with old disks.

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
