# Waiting for an analyzer that is behind

Every analyzer tells every other, 60 times a second, up to when it has passed on its copies. A look at a round waits for all that
are live, for at most 1.2 s, and a seal for 0.5 s. Every message's `age_s` is corrected for the time that it spent on the way.

## The problem

A round's copies come through all the analyzers. With one paused for 0.8 s of each second, a third of the switches' copies reached
the owner after its look, and seemed lost. The owner added the longest backlog that it had lately heard of to its wait, but a paused
analyzer reports no backlog until it wakes, and then empties its socket at once.

And a message may wait 3 s in a buffer and still be believed, so evidence could be that much older than it said.

## Ages without a common clock

| option | outcome |
| --- | --- |
| The owner asks each capture whether it has caught up | not built: a round trip, and up to two shuffles of 15 ms, on every look |
| The owner bounds a look's age by its own `Traced` | not built: too old when the prober paused, and no help when the localizer did |
| **Compare each header's clock reading with that of the sender's quickest recent message** | no new message. One rule in `liveness.py` serves `Copies`, `Sent`, `Heard`, `Report` and `Evidence` |

The sender adds the time since it last read its mailbox, because a process is often stopped in the middle of a tick, with a
stale `now`. A pause in the microseconds between reading the mailbox and reading the clock is not covered.

## The waits

- A killed analyzer is not waited for: its connections close, and the next `Copies` to it is refused. One that is paused or cut
  off holds looks up once, until it is no longer live.
- The owner's own pauses do not count as waiting, or it would look at everything as it woke, with its socket still full.
  A look that was asked for over 1.2 s ago is dropped, since the others have by then sent copies elsewhere.
- If a seal's wait runs out, a capture overflowed, a `Copies` was lost or an analyzer came or went, then a missing copy
  [decides no outcome](missing-copies.md).
- *Passing over a stuttering analyzer as owner* was not built. Looks wait for its capture whoever owns them, and all nodes
  would have to agree on who stutters.

## Measured

In the simulator, with 32 switches, three analyzers and five faults; three seeds. About 7% of copies are late for a first look by design.

| | copies that looks took for lost, before | now | a follow-up round's age at its look, p50, before | now |
| --- | --- | --- | --- | --- |
| calm | 7.8% | 7.6% | 92 ms | 88 ms |
| one analyzer paused for 0.8 s of each second | 17.4% | 8.1% | 166 ms | 86 ms; p90 0.74 s |
| one killed as the faults begin | 9.2% | 9.1% | 91 ms | 86 ms |

On real processes the same pauses overflowed the capture's 96 MB, at 840,000 copies a second in all, and 52% of the lost marked probes were
undecided. That size was [chosen](overload.md) when late copies were useless. With 256 MB nothing overflowed at 1,170,000, and 6% were undecided.
At Larkfield's load no buffer holds such a pause.

## Standing aside

An analyzer that is paused twice within 5 s fails its health check and is passed over by the others, until 5 s after its last pause (`analyzer/stutter.py`).

Waiting was not enough. In an audit run with nine cells, one that ran for 0.2 s of each second fell 2 to 5 s behind and lost 10 million copies, and every look of the other
two waited out its 1.2 s. Two of four faults paged after 13.8 and 14.4 s. The same had broken P5 in most earlier checks ([O5](bugs/O5.md)).

The objection above, that all nodes would have to agree on who stutters, falls if the analyzer says so itself. It uses the header's flag by which an
outnumbered node already stands aside, so there is no new message.

- A pause is 0.45 s between two ticks, less the thread's own CPU time. So a long tick of an overloaded analyzer is none: moving its load would only overload the next.
- It rests only while half of the configured analyzers are live besides it. If a whole machine stutters, all rest at once, find that they are needed within 0.6 s, and
  then take no rest for a minute. That case has only a unit test.
- Failing the health check alone was not tried: the analyzer would still own a third of the batches, and every look would still wait for its word.

Real processes, 207 switches, 8 cores, seed 98002, one run each: four spells of 12 s, each beside four faults of 0.1%. The simulator runs no `process.py`, so it does not show this.

| | slowest page, by spell: paused 0.8 of 1 s | 0.6 of 0.9 s | 1.5 of 2.5 s | 0.8 of 1 s | copies overflowed | incomplete looks |
| --- | --- | --- | --- | --- | --- | --- |
| before (`908017c1`) | 3.9 s | 9.0 s | 2.5 s | 3.0 s | 3.1 million | 157 |
| now | 3.2 s | 2.1 s | 2.5 s | 2.4 s | 0.36 million | 15 |

These are times to the first event; the drill's worst, to the right one, was 9.7 and 3.2 s. So this load, with one cell, did not bring the late pages back even before.
