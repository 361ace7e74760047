# The cluster holds the topology; changing it without a restart is designed, not built

`hopsight topology apply` stores a checked topology in the ledger, and every node takes it from there by the same change-over as for a new file.
An analyzer or a localizer with no prober on its topology follows the probers, and each machine keeps its built file, so a start no longer parses it.
Numbers are still positions, so a change still restarts the probers, analyzers and localizers. The second half says how to end that.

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

A running analyzer does not follow probers whose file is older, since those may have come back with an old disk. That case is still blind, and pages.

Building the file of 12,000 switches took 8.6 s of CPU, at each start of each node. Loading the kept copy takes 0.07 s.
`topology apply` of that file answers after 14.5 s on one busy core, nearly all of it the check. The gap of a change-over was not measured again at that size.

## Not built: numbers that stay

A switch's number is its place in level order, a NIC's its place in rack order, and a port's its place at its switch. The hot loops rely on those being
ranges: a segment is `first` and `span`, and a rack is `rack_start[r]` to `rack_start[r + 1]`. Evidence is kept in arrays by those numbers.

1. **Slots.** The ledger hands out numbers, with spare ones: each rack has its NICs in a block with room, each level its switches in a block for each pod, and each switch
   spare ports. A block has a `start` and a `count`. A removed NIC's slot takes the rack's last NIC, which is the one number that moves. A full block is the only
   change that renumbers, and goes as today.
2. **Versions.** A change is a small delta in the ledger, with a whole copy every few hundred. A plan names its base and its delta, and each node keeps the last
   ten seconds' tables, so that rounds in flight are read as they were planned. A prober uses a delta only once half of the analyzers say that they have it.
3. **Hosts first.** The prober swaps `nic_address` and `count` between rounds, and clears that slot's history; the analyzer swaps its table of addresses. Only the
   rack's cell hears of it, and forgets that NIC. Everything that divides by a rack's size must then read `count`.
4. **Switches next.** An unused slot is a switch that is avoided and has no links, which routes already handle. The cells at both ends of its links start afresh, one holder
   after the other, so neither is without evidence.

Step 3 changes every loop that draws a NIC and every table by NIC, in the prober, the analyzer and both deciders. Two cheaper ways were weighed and dropped.
A removed host can be [excluded](controls.md) with no restart, but an added one has no slot. Spare slots as excluded hosts would cut every rack's stream into its own rows:
10,000 racks, where a plan now has about 30 rows.
