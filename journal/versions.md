# Messages go by position and are read by name; records have named fields

Nodes of two builds tell each other once what their messages' fields are called, and then translate by name.
Stored records are maps with a `version`. A list is a record from before that.
A new field, column or kind needs no new version, and nodes of one build pay nothing for any of this.

**The problem.** Kinds, dtypes and fields travelled as positions. One added field made a message malformed while heartbeats kept its sender live,
so every upgrade needed all nodes stopped. Three stored formats guessed their version from a list's length.

| option for messages | why not, or why |
| --- | --- |
| Protobuf, or Arrow for the tables | a second definition of every message, and Numba's loops want NumPy records anyway |
| fixed numbers, and fields only added at the end | costs nothing, but one careless insertion misreads silently. Several people add fields every day |
| names in every message | a table's layout is up to 500 bytes, against about 5,000 for a message of evidence and its four tables |
| **a description in the handshake** | three small numbers in each header. Kinds are found by looking through the modules, so nothing is registered |

A peer is not believed until its description has come, which it sends as soon as it hears a header of another dialect. Liveness needs that
round trip anyway.

Stored records cannot have a handshake, so they carry their names, which compression mostly removes. A plan's tables carry only the length of a row:
a seal holds up to 32 plans, and nobody reorders stored columns.

**The drill.** `rolling-upgrade` restarts all ten nodes in turn, beside six faults of 0.1% and a surge. It was run from a build that had been altered for the purpose:
a column added and two swapped in the table of losses, a table of counts reordered and widened, a field added in the middle of one message and at the end of another,
and a new kind of message. Every promise held: 6 of 6 alerted, none false, the slowest in 1.45 s. It has not been run at full size.

**What the samples of old releases found.** Within a minute: renaming the code's `mailbox` had also renamed the setting, which made every site's
configuration invalid. The routes of `89bdff4`'s loopbacks were never stored, and its rule for drawing them is gone, so their traces have hops but no `route`.

**From `2a57ba4d`, a real older build.** Its messages differ by a new field in two, a new kind, and five kinds that have gone. The first run passed every promise, but two of the old analyzers crashed and were restarted:
with the arms, a plan's record had lost the second of its two row lengths, which the old reader takes unasked. Adding fields is safe, but *removing* one is not, and no rule had said so.
With the length kept, the drill and the judge passed with no crash: 6 of 6 alerted, none false, the slowest in 1.5 s. A crash is only a warning in a drill's verdict, so read that too.

A file with an empty rack, or with hosts above the racks, now builds another Fabric than `2a57ba4d` made of it. Such a fleet's nodes of the two builds would ignore each other, so it must stop them all for that one step.
