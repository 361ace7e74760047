# A pause or rule outlasts a restore

Every prober and api node keeps the rules on probing, their last 50 changes, the last `resume` and each place's last `lift` on its own disk.
One that finds the ledger's log without them makes them again, under their first signatures.
After a known loss, no batch is committed until each of these nodes has looked, or 3 s have passed.

An operator pauses probes because they may do harm. A restore used to end that pause ([DAT5](bugs/DAT5.md)).

| option | why not, or why |
| --- | --- |
| a restore always pauses | safe, but lasting faults are promised to be alerted again without anybody's help |
| the command reads the rules from the stores' old disks | those are usually what was lost |
| the command asks the api nodes | it has no token, and with an etcd of one's own they are stopped first |
| probers obey the stricter of what they knew and what the ledger has | the API would show other rules than those in force, and nobody could lift them |
| **nodes write lost changes back** | the ledger stays the only truth. It also works when two old disks lose a write and no command is run |

No clock orders anything. A change is lost if the ledger's log lacks it. What was asked for after the loss is told by its revision, and stands.

Three cases were not foreseen at first:

- After the restore an operator repeats the backup's pause, which changes nothing. A node that returns later must not make a lost `resume` again, so such repeats count too.
- Two restores lose different changes, which different nodes remember. Nobody knows their order, so the one that holds back more probes stands.
- A lost `lift` is overruled by a later limit. The exclusion that it had ended must then not be made again.

A node that is down for longer than the 3 s, and alone knows of a pause, brings it back only when it returns. Waiting for it would let one dead machine stop all probing.
