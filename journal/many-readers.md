# Many readers

A long poll holds no thread and makes no read of its own: followers are answered from memory, a few at a time.
Other readers queue for a few turns, and what they have not read is held to 128 MB by cutting off the most stalled.
With 2,000 followers and 200 readers that never read, an alert reaches a client in 0.7 s at worst, on one core.

## The problem

An outside check found that 1,200 idle long polls delayed an alert by 19 s, and that 200 slow readers took 8 GB. Each
poll held one of 256 threads, which acknowledgements needed too, and each unread page stayed in memory whole.

## The measurement

`python benchmarks/many_readers.py --api-cores 1`: `tenth` with its 60 faults, one api node and a real Alertmanager.
The followers are the dearest kind: each of some 150 events wakes them all, and they ask again. Those that never read
are replaced every 10 s. Everything ran on four cores, so the API had one and the cluster, the lab and the readers
shared three. Times are the worst of a run, in ms, from the writer's stamp before the commit.

| each row adds to the one before | runs | to a client | through Alertmanager | an acknowledgement | MB |
| --- | --- | --- | --- | --- | --- |
| waiting on the event loop, turns, a limit on unsent bytes, uvloop and httptools | 2 | 1,121; 1,121 | 253; 247 | 1,277; 564 | 726; 683 |
| followers answered outside FastAPI's own layers | 3 | 787; 971; 1,054 | 175; 225; 241 | 558; 947; 2,199 | 654 to 722 |
| **8 woken in a round, not 32; bulk pages give way while followers are answered** | 2 | 691; 602 | 107; 127 | 304; 262 | 694; 639 |
| the same, but the API shares the four busy cores: **a miss** | 1 | 1,247 | 327 | 471 | 654 |
| for comparison, no readers | 1 | 88 | 97 | 96 | 263 |

The first run of the second row passed, and we nearly stopped there. The next two showed that it had no slack.

## What else was tried

On a small fabric, with 2,000 followers and 20 alerts:

- **h11, uvicorn's default parser**: the client timed out. httptools is quick enough, but as uvicorn uses it, a header
  or a queue of pipelined requests can grow without limit: 50 connections added 180 MB. `readers/protocol.py` bounds both.
- **Waking every follower at once**: an acknowledgement took 376 ms at the median, since it needs several rounds of
  the event loop and each was long. Waking 32 in a round made that 163 ms, and 18 ms once a poll that starts at the known
  end of the feed no longer asked the ledger first.
- **The system's allocator for Arrow, with a fixed mmap threshold**: a peak of 393 MB against 632. Not kept, since it
  needs settings outside the program and the limit holds without it.

Refusing readers beyond a number was not built: 200 that never read would then lock out one that does.

## A cursor beyond the end

A node that lags cannot tell a bad cursor from one that it has not reached. So only a read of the quorum, begun after the
request came, may say "beyond the end" or that nothing follows; waiting requests share each read. Without one the
answer is 503.

## Limits

The last follower hears of an alert only after all the others, so the delay grows with their number; add api nodes for
more. Readers of outcomes do wait for each other. Nothing limits idle connections but the process's open files.
