# A pause or rule outlasts a restore

Every prober and api node keeps on its own disk the last change of the pause, and of each kind of rule at each place.
Each change has a rank that outlasts restores. A node that knows of a higher one than the ledger has makes it again, under its first signature.
After a known loss, no batch is committed until each of these nodes has looked, or 3 s have passed.

An operator pauses probes because they may do harm. A restore used to end that pause ([DAT5](bugs/DAT5.md)).

| option | why not, or why |
| --- | --- |
| a restore always pauses | safe, but lasting faults are promised to be alerted again without anybody's help |
| the command reads the rules from the stores' old disks | those are usually what was lost |
| the command asks the api nodes | it has no token, and with an etcd of one's own they are stopped first |
| probers obey the stricter of what they knew and what the ledger has | the API would show other rules than those in force, and nobody could lift them |
| **nodes write lost changes back** | the ledger stays the only truth. It also works when two old disks lose a write and no command is run |

## Which change is the later

| option | why not, or why |
| --- | --- |
| no order: make again what the log lacks, with a rule for each way in which two changes can meet | the first design. Each new order of restores needed another rule ([DAT6](bugs/DAT6.md), [RED1](bugs/RED1.md)). Of two changes that different restores had lost it kept the stricter, even if that was the earlier |
| the writers' clocks | one api node's wrong clock would end a pause |
| a vector of the generations that each writer knew of | it orders nothing if no node saw both changes |
| **the ledger's last epoch, and its revision** | a restore must raise the epoch past all lost ones anyway, so that no probe ID is used twice |

A rank is also above every one that its writer knows of. What was asked for since the last loss stands whatever its rank.
A change by a node of 0.2.0 has none, and ranks next after the one before it in the ledger.

A request that changes nothing gets a rank too: an operator who repeats the backup's pause must not lose it to an older `resume`.
A lost `lift` ends only the kinds of rule that were not set again later.

A node that is down for longer than the 3 s, and alone knows of a pause, brings it back only when it returns. Waiting for it would let one dead machine stop all probing.
