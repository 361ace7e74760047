# The API: how an alert reaches a client, and when coverage is believed

Figures: two api nodes and one etcd on four cores, a topology of 12,000 switches, alerts appended by a script.
One run each, on loopback.

## Following alerts

The time from an alert's commit to its client is part of the number that matters, also while an api node is paused.
A killed node refuses the connection at once. A paused one looks just like a node with nothing to say.

| client | commit to client, p50 / worst of 100 | one node paused (3 tries) | one node killed |
| --- | --- | --- | --- |
| a 0.5 s long poll at one node; the next after 0.5 s more | 5.6 / 11.0 ms | 761 to 958 ms | 4.7 ms |
| a 5 s long poll at every node; the first answer for a cursor wins | 6.8 / 13.3 ms | 6 to 8 ms | 6.8 ms |

The first design had to trade requests for the time to notice a pause. The second need not notice it at all, and
sends fewer requests. It works because a cursor is a position in the ledger, the same at every node, so the client
drops a losing answer whole and never compares events. We kept it. A stream with heartbeats was not tried: it has
the first design's trade.

What it broke: with 5 s polls waiting, a node took over 3 s to end on SIGTERM and was killed. It now closes its
ledger connection first, and the polls return at once.

Everything else asks one node at a time. When every node times out, the next try at that path waits twice as long,
or a large page from a slow node could never arrive. A follower of outcomes rests 0.4 s once it has caught up, since
seals come some 180 times a second and it would otherwise ask for each.

A waiting poll used to be woken by a watch and then read the event. Now the watch carries it. And an acknowledgement moves
the feed's end, so a localizer's next alert failed and was written again. Now one commit tries three positions. With one
event missed, an append took 8.9 and 9.2 ms at p50 before, and 5.7 and 5.6 ms after (80 each, three stores on two cores).
On `bench.yaml`, where faults are too far apart for that to matter, a client has an alert 8 to 9 ms after the localizer
decides. The watch made no difference there that we could measure.

## Believing coverage

Nothing may read as healthy on a stale analysis, and machines' clocks disagree, so a view's age cannot come from a
timestamp in it. The API watches the view's revision instead, twice a second, on its own monotonic clock.

The obvious rule, "fresh for 3 s after the revision was seen to change", is wrong after a pause: the node wakes,
finds a new revision that may have been written a minute ago, and believes it. Dating a view from the last read that did
not have it mends that. But it says when the view *landed*, and the audit saw one land 7 s after it was made.

| against a view that a cut held up | what happened |
| --- | --- |
| a key for each localizer, written by compare-and-set | no use: the writer tried again until it won |
| the API passes over a view whose probers' counters are behind; a localizer that starts afresh forgets its counters | counters still fell, in 2 of 3 runs of seed 387962. A localizer that is cut off does not start afresh: it thinks that it is the only one |
| **one key; a view names the last revision that its writer had seen** (chosen) | none has fallen since |

The ledger refuses a view if another has come since that revision, and answers with the other. The writer then makes a new
one, with the newer of each node's counters. A view also says how long after seeing the revision it was made. So the API
dates it from its own last read before that revision, plus that time, and a late view is known to be old even if no
other came between. A node that has just started or woken is blind until a view is made after one of its reads.
`tests/status/test_coverage.py` has the timelines.

The refusal has a second use. After a full restart, a ToR that was eating replies at its host ports was healthy for a
second (seed 793951): it had a notice and no alert, and the new localizer knew only the alerts. Now it keeps the doubts in the view
that it replaces.

`/coverage` and `/status` are answered from memory, so without a quorum they say "blind" at once instead of waiting
for etcd. Alerts last known to be open stay `faulty` while blind.

## Cost

| | |
| --- | --- |
| an idle node | 0.024 to 0.029 cores, 250 to 280 MB |
| two nodes, a client following both (empty) feeds and reading coverage and status each second | 0.082 cores; 0.094 with the first design |
| the same two, once the ledger was called on plain sockets instead of through grpcio | 0.007 cores; 0.035 cores |
| `/coverage`, `/status` | 2.7 and 2.4 ms at p50, client included |
| `/alerts` with 50 open | 7.9 ms |
| `/switches`, all 12,000 rows | 296 ms, client included: too slow to poll, so poll `/coverage` |
