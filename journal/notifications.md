# Notifications, metrics and SQL

Figures: Alertmanager 0.25, Prometheus 2.42, two api nodes and one etcd, on loopback, on four cores that other work
shared. One run each. [following-updates.md](following-updates.md) has since changed the labels, the repeating of
resolutions, and what follows a rejected webhook.

| | |
| --- | --- |
| onset of 0.1% loss on a ToR to Alertmanager's receiver, whole cluster, four racks, no noise | 0.41 to 0.47 s (4 runs, 2 with TLS) |
| an alert's commit to Alertmanager's receiver, 20 alerts | p50 22 ms, worst 35 ms |
| the same to a signed webhook | p50 17 ms, worst 26 ms |
| both api nodes idle, with no receiver; with two Alertmanagers and a webhook | 0.013 cores; 0.021 cores |
| one scrape, 78 series | 8 ms, 6 ms of CPU |

## Alertmanager is told the state, and webhooks the history

The plan was one mechanism for both: a cursor in the ledger, one sender, each event in turn. It does not suit
Alertmanager, which forgets everything when it restarts and reopens a resolved alert on an old `firing`. A peer that
is back after an hour would page for every fault of that hour. So it gets each switch's last state, under labels that
are the same for all of that switch's alerts. Order then needs no cursor. The price: an alert that fires and resolves
while no peer can be reached pages nobody.

**Every api node sends.** One sender with a lease was not built. Alertmanager has no way to fence a sender, so one
that is paused between reading the ledger and writing can deliver a stale `firing` under a lease too; the lease would
only add its timeout to the page when a node dies. Instead the gap is kept small and the harm is undone:

- Each round asks the peer if it is ready, then reads the ledger, then writes. A paused peer collects questions, not
  stale alerts, and a node without a quorum sends nothing.
- A resolution is repeated for 12 rounds, a minute if nothing else happens. A stale `firing` that we posted by hand
  was closed within a round. It can still cost one needless page.

**Ends are dated by the peer's clock.** We sent a `firing` that ends in a day, then a resolution dated 2 s ahead, as
a slightly fast clock would. One might expect it to resolve 2 s late. It never did: 4 s on, it still ended the next
day, since of two unresolved versions Alertmanager keeps the later end. The answer to "are you ready" has a `Date`
header, rounded down, so that is used.

**A `firing` lasts a day**, not a few rounds, or hopsight's own death would read as every switch being clean. The
heartbeat lasts a minute and stops while we are blind.

**`group_wait: 0s` is not enough.** A group outlives its alert, so a switch that fails again waits for `group_interval`:

| `group_interval` | first page | its resolution | the next page for that switch |
| --- | --- | --- | --- |
| 10 s | 0.09 s | 9.96 s | 10.04 s |
| 1 s, shipped (the default is 5 minutes) | 0.04 s | 1.05 s | 0.99 s |

## Webhooks: a claim for each attempt

Two senders would deliver everything twice, so here one must be chosen. A lease costs writes all day for events that
come a few times a day, and its holder may be the node that cannot reach the receiver. So a node claims one attempt
by compare-and-set on the webhook's cursor, and lets go whether it worked or not. An idle node's death costs nothing.
A claim that stands for 6 s on the watcher's own clock is taken over; the test that pauses a sender in mid-request
saw the repeat 6 s later, with the same ID. Two nodes delivered 49 events, 48 of them in a burst, once each, in order.

A sender paused between its claim and its request sends that one event late. Nothing on our side can prevent that;
the receiver knows it by its ID or its `seq`. A 4xx is retried like any failure, since a wrong secret looks just so.

## Metrics come from the API

A port for each role would be more ports to secure, and a server thread in the processes whose timing matters. Their
counters already reach the API with the coverage, so `/metrics` is put together at each scrape and costs nothing
between scrapes. The price: while hopsight is blind there are no prober or analyzer series, and `HopsightBlind` must
stand for them all.

Known counters are served as 0 before their first count, or `rate()` would miss it. That hid a mistake within
minutes: a counter was renamed, and its rule went on watching a healthy 0. A test now ties the rules to the code.

## SQL

DuckDB's S3 extension has to be downloaded, so pyarrow reads the files and DuckDB scans its dataset. A seal lists only
exceptions, and the views spell them out. On 480 batches of 1.7 M probes with 1% exceptions, in one local file:

| | |
| --- | --- |
| totals of 816 M outcomes, from `batches` | 0.26 s |
| 8.1 M rows of `unanswered`, by outcome | 0.20 s |
| the same by ToR, each probe's target worked out in Python | stopped after some 95 s |
| the same, with a compiled loop for each run of rows that share a plan | 8.8 s |

Targets are not stored, since the plan gives them; but they are read by today's topology, and are wrong for probes
sent before hosts were added or removed.
