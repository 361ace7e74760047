# Committing focus IDs before they are needed

**The problem.** No probe may leave before its batch is in the ledger. At first each step of a pursuit was a batch of
its own, committed with its plan and then sent (`8ea7aa5`). On `bench.yaml` the three stores took 0.58 cores, more than
the probers, because a batch costs them 6 ms and there were dozens a second. And every pursuit stopped for a second
whenever the stores elected a leader, which is when a network is most likely to be in trouble.

| option | stores' cores on `bench` | |
| --- | --- | --- |
| A batch for each step | 0.53 and 0.58 | the intent has the whole plan |
| Several seals in one transaction | not built | halves the writes at best, and the commit stays on the critical path |
| **A range of IDs committed ahead, filled round by round** (`471697d`) | 0.20 and 0.25 | no pursuit waits for the ledger |

(Each pair is two runs, on two different machines.) A prober keeps one focus batch open and asks for the next 0.6 s
before that closes. Each *round* takes the next IDs and a token slot of its own; the batch's owner follows the rounds one
by one, and seals them together, with the count that was really used and the plans that were really sent.

**What it costs.** If the prober dies, the whole reserved range is sealed as `insufficient_evidence`, a few hundred
thousand IDs of which most never left, and `trace` cannot say where those were aimed. A stretch of equal outcomes is one
row in the range-encoded feed, but a reader of single rows gets them all.
