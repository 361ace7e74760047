# The simulator fails nodes, and runs the real liveness code

The simulator kills, pauses and cuts off machines, mishandles their messages, and lets ledger calls time out and land later.
Who is live is worked out from heartbeats by the code that production uses. That code also drops repeated and overtaken
messages, so a role need only cope with loss and delay. [docs/simulator.md](../docs/simulator.md) says how to use it.

## The problem

Two wrong answers got past every test: [a stale alert and a false all-clear](alert-writer.md). Each needs a long failure that
begins within a second or so of a fault. A drill on real processes tries about five failures a minute.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| who is live | an oracle that knows what has failed; real heartbeats | heartbeats, since two localizers that both take themselves to lead are just what an oracle hides. They cost under a tenth of a run. A run without failures is the same as before, to the digit |
| repeated and reordered messages | make each role proof against them; drop them in the transport | the transport: one comparison of (echo, number). A repeated burst summary would otherwise count one lost probe twice |
| the stores | simulate Raft; model what a caller sees | the model. etcd is not ours to test, and drills run the real one |
| how dense | one failure at a time; constant failure; waves | waves. Under constant failure every deadline is excused and no alert ever resolves |
| the fabric | as the other campaigns draw it, 75 s of CPU for 80 failures; four racks, 35 s for 120 | four racks |

## Does it find the two bugs?

The first campaign began faults at failures of any length, and excused whatever was written as a quorum came back.
With the stale alert put back, it found nothing in 4,112 failures. Now faults mostly begin with long failures, and only
a write that was true when the quorum was lost is excused. With both bugs put back, it found each once in 24 scenarios,
2,969 failures. So a short run proves little: use the whole 10,000.

## What it found

In 85 scenarios with 10,019 failures, all 255 faults that were due were alerted in time, and no alert was false, stale
or repeated. No outcome was lost, late, repeated or wrong. These were not right:

| how often | what | cause |
| --- | --- | --- |
| 1 | a false all-clear | a standby resolved on flows that were clean, while the leader saw others lose. Only the leader resolves now |
| 1 | an alert resolved after 72 s | a leader came back from a pause, and began the clean time again |
| 27 | a false `hosts_silent` notice | in the one case looked at, a prober had just heard nothing for 2 s |
| 15 | a false `last_hop_loss` or `unobserved_loss` notice | in the two cases looked at, an analyzer had just been killed or paused |
| 4 | an alert with the wrong rate or part, or weak evidence | not looked into |

In another run, 189 sampled probes were called `network_timeout` when their prober had been deaf for 64 ms.

A drill on real processes found one more. A stalled host answered a whole burst just inside the second that is
allowed, and our own queues made the replies just late. The host is now blamed only after 1.1 s.
