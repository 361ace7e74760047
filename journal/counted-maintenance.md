# Maintenance ends by counted time

A maintenance is in force while the ledger holds it. Each api node counts its time on a monotonic clock, and the first to run out deletes it.

**The problem** is [K5](bugs/K5.md): the writer's clock set the end, and each reader's clock judged it.

| option | result |
| --- | --- |
| the first reader whose clock is past the end deletes it | not built: one clock that is ahead, or a writer's that is behind, ends it at once |
| an etcd lease | not built: unless checkpoints are turned on, a new leader starts every lease afresh |
| the archive's clock | not built: it stands still while no api node runs, so a night's outage would lengthen a maintenance by a night |
| **a countdown at each api node, with a note in the ledger** | ends within 2 s of its time, with clocks an hour off either way |

A node that starts goes on from the others' notes. If none has changed in 3 s, it was alone, and takes the length of the gap from its own wall clock, against its own last note. A constant error cancels.
Without such a note it counts no gap ([BRP7](bugs/BRP7.md)). If no api node counts at all, each localizer ends it for itself ([BRP5](bugs/BRP5.md)).
One clock still decides alone if every api node was down and that clock was also reset meanwhile: nothing else then knows how long the gap was.

A record has `is_timed`, since a new localizer beside api nodes of 0.2.0 would otherwise take every expired record that those left for one in force.
