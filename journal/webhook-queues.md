# One ordered queue for each switch at a webhook

A switch's events go to a webhook in order, each retried with backoff until it is accepted or rejected.
Nothing is guessed from a failure. An event that crashes the receiver therefore holds back its own switch, and a rule says so.
`Retry-After` and 410 are heeded, and a receiver has 15 s to answer.

**The problem.** [The earlier design](webhook-lanes.md) tried to tell a receiver that is down from one that cannot take one event, by repeats, spells of patience and last tries. No sender can
([N810](bugs/N810.md)). It also hung up after 5 s, so a receiver that took 6 s got every event many times.

| option | result |
| --- | --- |
| keep guessing | 1,140 lines, and events could still come out of order |
| a rejection holds its queue too | not built: the audit's receiver rejects some acknowledgements for ever, and must get the rest. A 4xx is the receiver's own word, so nothing is guessed |
| a cursor for each switch in the record, with no list of held events | not built: each start of a node would read the feed from the oldest stuck event, perhaps from the archive |
| **a queue for each switch; rejected events set aside as before** | no event overtakes another of its switch that is still to be sent. Beside 12,000 refused events another switch's page takes under 0.5 s of made-up time, or 2.5 s after 401 or 503 |

**The cost.** One acknowledgement that crashes a receiver now holds back that switch's next page at that webhook, until someone mends the receiver. Alertmanager is not affected.
After a long spell of 503s only each switch's order is kept, and no longer the ledger's. News of the ledger is never given up, so a receiver that answers 404 to it is asked again every 10 s.

**A longer wait needed a different claim.** A claim was taken over once it was older than a request can be. With 15 s, a dead node would have held every event for 16. So a node renews its claim
every 2 s while it has requests in flight, and keeps it meanwhile. That also removed the record's list of switches in flight.

`Retry-After` is stored in the record as seconds, and each node counts them from reading it, so no clocks are compared. A 410 is kept only in memory: a restart is how an operator says that the receiver is back.

**Records of `ebbdb235`.** Events that it had set aside go back to their queues, followed by a repeat of any that overtook them. Those whose alert was over still go as `history.*`.

A receiver that fails on those is asked once in 10 s for them all.

**A wrong guess:** that rejected events need no care about turns. A switch with 300 of them kept another's page waiting, since each was new and earlier in the feed. A switch with several rejected events now goes last.
