# Racks belong only to probers that get batches

A prober's heartbeats say whether it gets the batches that it asks for. One that has had none for 2.5 s is not counted by any node, while another prober has had them steadily for 3 s.
Racks that are left unprobed all the same page `HopsightBlind`.

**The problem.** A prober was passed over only if a call to the ledger had failed, and only by nodes that had the ledger. A hung disk fails no call ([ADMIT12](bugs/ADMIT12.md)), and in an outage no node has the ledger ([ADMIT10](bugs/ADMIT10.md)).
No probe leaves without a batch, so the lack of one covers those causes and any other.

| option | verdict |
| --- | --- |
| a time limit on the prober's writes to its disk | it mends one cause |
| it tells the others that it rests, as after a pause | as an outage begins all probers lack batches, and the first to borrow would take every rack for a second or two |
| **a word in each heartbeat, heeded only while some prober is steady** | taken. By the time that any is stalled in a common outage none is steady, so no rack moves. Localizers count the same probers, so their orders go to those that send |

A prober that the rules leave nothing to probe asks for no batches, and counts as long as it can read the rules.

**Blindness begins after 6 s if some cell hears no more of a prober, and otherwise after 20 s.** A rack reads `not_probed` for a moment whenever it changes hands, and for 12 s after it is added. Those must not add up to a page.

**Runs.** On four cores the case of [ADMIT10](bugs/ADMIT10.md) held in three runs of three, with the first's four faults paged within 3 s.
On two cores of a crowded machine it held once and failed once, when the one prober that was left fell to 17 probes a second. That looks like shedding for lack of CPU, but was not traced.
