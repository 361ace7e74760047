# The ledger: exactly once on etcd, and what a call costs

The figures come from `pytest -s tests/ledger/measure.py -k cores` (or `latency`, `failures`, `soak`): three etcd 3.4.23
nodes with fsync on, and the client, all on two cores of a virtual machine that was busy with other work. Each is
from one run. etcd itself was chosen in the starting design, and no other store was tried here.

## Every write can succeed only once

A client that fails over cannot know whether its first attempt applied, and an attempt held up behind a cut can arrive
seconds later. So each write is one transaction whose condition it destroys itself.

| write | condition | so a straggler |
| --- | --- | --- |
| intent | the epoch's fence holds a lower batch | cannot reopen a batch, nor follow a later batch or a new epoch |
| seal | the intent exists; the seal deletes it | finds no intent, also after the seal was trimmed |
| alert | the switch's key was put `seq - 1` times | finds a higher count |
| coverage | no view has come since the revision that the writer had seen | cannot replace a later view ([api.md](api.md)) |

The starting design had a seal be create-if-absent, with a retention floor because a trimmed key can be created again.
Using up the intent needs no floor, and leaves `open/` as just the list of batches that a survivor must finish.
When a condition fails, the transaction returns what is stored, and equal bytes mean that our own first attempt won.

## A position for every seal, without a race

A cursor must mean the same on every api node and in the archive, and a gap should show. So seals are numbered 1, 2, 3.

- *Writers claim the next number by compare-and-set.* Not built: at 180 seals a second and 4 ms a commit, the key
  would be contended most of the time. Alerts are rare, and are numbered this way.
- *Readers work it out.* Each seal also puts a counter, and an empty `order/` key whose revision gives the order. Seals
  are trimmed oldest first, so those in etcd are the last ones counted. Every read checks that the two agree.

Wrong guess: that asking for the `order/` keys newer than a revision is cheap. etcd loads the whole range and filters
afterwards. In the soak a poll took 16 ms with 2,700 seals waiting and 131 ms with 18,000, and 45 ms with 20,000 once the
writers had stopped. Now the key begins with a count that its writer has seen, and the transaction checks that this is
less than 64 behind, so a reader scans only the tail. A poll no longer grows with the backlog: 1 ms with 20,000 waiting
and the writers stopped, and 4 to 41 ms while they saturate the same cores and share its interpreter.

## Failing over

A paused or cut-off leader refuses nothing, and a write that a follower has forwarded to it is lost without a word.
So attempts time out early (0.2, 0.2, 0.2, 0.3, 0.3, 0.3, 0.5 s), go round the members, and carry etcd's `hasleader` header,
with which a member in an election refuses at once. The longest time without a seal, for a writer that commits 50
batches a second, over 8 failures of each kind:

| leader | median | worst |
| --- | --- | --- |
| killed (24 times) | 0.68 to 0.98 s | 1.07 s |
| paused | 0.93 s | 1.25 s |
| cut off | 1.01 s | 1.74 s |

None reached the 2 s after which a call gives up.

## What a call costs

Cores are the second half of the score, and the first measurement was a surprise: 2 ms of the client's CPU for one write.

| client | CPU for a write |
| --- | --- |
| grpcio, blocking calls (19 threads) | 1.82 ms |
| without its bandwidth pings | 1.87 ms |
| and with its minimal stack | 1.59 ms |
| without its event engine, by an experimental switch | 1.22 ms |

| whole calls, encoding included | grpcio | our transport |
| --- | --- | --- |
| client's CPU a call, at 40 batches a second | 2.0 ms | 0.88 ms |
| the same, at about 180 | 1.4 ms | 0.77 ms |
| alert confirmed, p50 and p99 | 5.2, 10.1 ms | 3.8, 6.1 ms |
| alert in a waiting reader's hands, from the same start | 7.7, 14.2 ms | 5.4, 8.8 ms |
| `latest_alerts` with nothing new, p50 | 1.5 ms | 0.7 ms |

(The right column also has etcd on one thread, below.) So `transport.py` spoke gRPC on a blocking socket, one call at
a time. It was 160 lines that a library now owns ([grpcio.md](grpcio.md)). It also started no threads: with grpcio an
idle guard used 0.9% of a core. I had expected a tenth of grpcio's cost and got half.

| cores for three stores and their guards | idle | 40 batches/s | about 175 |
| --- | --- | --- | --- |
| heartbeat 50 ms, backend commit 100 ms, 2 Go threads | 0.115 | 0.45 | 1.17 |
| heartbeat 100 ms, backend commit 500 ms | 0.074 | 0.43 | 1.20 |
| and 1 Go thread | 0.073 | 0.34 | 1.06 |
| and our transport in the guards (chosen) | 0.058 | 0.33 | 1.12 |

`GOMAXPROCS` in the environment overrides the one thread. Writing to the leader rather than a follower saved the
stores 7% (5.1 against 5.5 ms a write), too little to pay for finding the leader. **A batch is two writes, and costs the
stores about 6 ms of CPU. The way to a cheaper ledger is fewer, larger batches.**

A seal of 1.7 million probes with 1% of exceptions scattered at random is 18.8 KB, and takes 0.2 ms to encode: gaps
between the exceptions, a plane for each byte, zstd. Two bits a probe would be 425 KB before compression.

## Where an almost idle etcd's time goes

On `bench.yaml` the stores did 15 writes and 34 reads a second, and their threads woke 2,500 times a second. We guessed
at the garbage collector; `GOGC=400` saved nothing. The API's tracker made three reads where one does, which left 23.
Most wake-ups, we think, are Go's monitor thread, which naps for 20 µs at a time while there is work. The kernel's timer slack
stretches those naps. One run each, in a row, in which the probers took 11.5, 11.5 and 11.6 s:

| timer slack | wake-ups a second | the stores' CPU in 60 s | from a localizer's decision to a client, p50 |
| --- | --- | --- | --- |
| 50 µs, the default | 2,517 | 9.0 s | 8.8 ms |
| 0.5 ms | 1,311 | 6.8 s | 9.2 ms |
| 3 ms (chosen) | 942 | 6.2 s | 8.6 ms |

Failing over is no slower: over 64 failures, the longest time without a seal after losing the leader was 1.27 s.

With Larkfield's 12,000 switches and 8 probers, capped at 6 probes a second for each NIC, the stores then took 0.27 cores
for 58 writes and 40 reads a second. The two APIs took 0.07, with no function above a tenth of it.

## Not done

No TLS or authentication towards etcd. Only etcd 3.4 was run.

## Two tries after an election

The last try used to begin at 1.2 s and wait 0.8. A write once failed beside a leader that was cut off, with "no answer in 0.3 s" for the try before.
etcd's logs were not kept, so the cause is by reading: an election that ends after 0.9 s leaves one try, and one time in three that goes to the silent store. There is now another at 1.5 s.
