# What packets cost in a running node

A prober writes sixteen probes at a time, streams them to its ring, and sends a whole slice in one call. Replies and copies are read with fewer returns to Python.
In a drill a probe costs 18% less and a copy 7% less, with the same bytes and answers. **The aims, a third less and two fifths less, are missed.**
What is left is mostly memory: one core of a loaded machine reads 8 GB a second, and a large loopback's reply or copy is read whole.

## The problem

In `larkfield-production` on a 32-core Xeon the probers took 7.8 cores, or 257 ns a probe, and the analyzers 5.2, or 470 ns a copy. The aims were 5 and 3 cores.
[The last attempt](packet-kernels.md) had worked from a benchmark, and gained little in a drill.

| cores, by `perf` | probers | analyzers |
| --- | --- | --- |
| writing and sending | 2.4 | |
| reading replies or copies; of that, `memcmp` on large payloads | 1.4; 0.64 | 1.15; 0.21 |
| matching, and looking for losses; sorting, joining and evidence | 0.8 | 1.2 |
| Python, NumPy and Numba's dispatch | 2.1 | 1.2 |
| CURVE, ZeroMQ, `memmove` and the kernel | 0.4 | 1.1 |

## The floor

Loops in C over 12 MB that another core had used last. The virtual machine has no counters for cache or TLB misses.

| ns for a cache line | first | 15 minutes later, on a busier machine |
| --- | --- | --- |
| read, with no prefetch | 6.1 | 11.2 |
| read, fetched 6 kB ahead | 5.5 | 7.8 |
| ... and compared with a pattern | | 8.1 |
| ... in two streams; from huge pages; after ordinary stores | | 7.5; 7.6; 7.1 |
| ... and then pushed out of the core's cache by `cldemote` | 9.5 | |
| written in place, fetched ahead | 4.6 | 7.3 |
| streamed | 4.6 | 3.9 |

At 7.8 ns, the 5.6 lines of a probe's reply take 44 ns, its 2.1 lines of frame 8, and its descriptors and row 13. **That is 65 ns before any arithmetic, where the aim for the benchmark is 70.**
A large copy's 24 lines take 190 ns. With follow-up, 12 to 36% of one prober's copies were large.

The same stream slows everything else. A table that fits in the core's cache took 40 ns a line after it, against 10.
Encoding and decoding one message and one plan took 27 µs in a loop, 80 to 120 after 8 MB of reading, and 170 after 24 MB and a sleep.

## What each change gained by itself

One prober's rounds from a full-size simulation were replayed through its kernels, the lab and an analyzer. The old and the new code ran in step, a slice at a time, on the same two cores.
Stages that had not changed differed by up to 10%. The states, losses, evidence and seals had the same digests, until the last row moved the times of the shuffles.

| change | stage | before | after |
| --- | --- | --- | --- |
| headers and rows on sixteen lanes | writing, ns a probe | 79 | 68 |
| a slice's tokens are made at once | the same, with the row above | 73 | 64: no gain of its own was seen |
| a stage that is streamed to the pool, and one call for a slice | writing and sending, with the rows above, which gave 78 for 86 | 84 | 64 |
| ... all that, compiled for AVX2 alone | | 88 | 68 |
| a payload is compared in line, with a fetch for each line; rows are found on lanes | replies, ns a probe | 61, 62 | 56, 59 |
| loopbacks and large probes are usual copies | parsing, ns a copy: many large; few | 110; 66 | 93; 62 |
| one call for a slice | the sending thread's share of the interpreter's samples, in drills of two sizes | 7.4% | 1.3% |
| a slice's replies in one call, and sampled there | their share, likewise | 18% | 11% |
| a large fleet's shuffles are not split at 32,768 copies | not timed alone | | |

Not timed alone either: two copies fewer of each long message, and a large fleet's round trips timed every 0.25 s.

## Results

| an eighth of `larkfield-production` with 3 analyzers; old and new side by side on 4 cores each, three times | `148eb055` | now |
| --- | --- | --- |
| million probes a second | 4.21, 4.16, 4.26 | 4.64, 4.66, 4.70 |
| the prober, in cores | 0.80, 0.79, 0.78 | 0.72, 0.72, 0.72 |
| ... ns a probe | 189, 191, 184 | 154, 156, 153 |
| ... times a second that its main thread was given a core | 650, 647, 638 | 465, 468, 491 |
| the analyzers, in ns a copy | 342, 338, 326 | 309, 307, 315 |

Cores are over 20 s, and rates over the whole 45. An earlier pair, with one analyzer, gave 253 and 217 ns a probe.

| `packet_path.py` on rings, in turn; ns | `148eb055` | now | the aim |
| --- | --- | --- | --- |
| a probe | 173, 146, 170 | 143, 140, 144 | 70 |
| a copy | 102, 90, 99 | 95, 92, 95 | 60 |
| the lab, which shows the machine's speed | 276, 239, 273 | 276, 271, 270 | |

`--check` found no wrong state in 102 million probes, and every copy was joined. Three seeded simulations sent the same bytes at the same times, and alerted the same switches at the same moments.
All this was with a stage of 128 kB. One of 256 kB costs the same, 61 ns for 62. It was kept because a paused lab's ring then again refuses a small slice whole, which a test relies on.

## Failed attempts and wrong guesses

- **An optimized Python.** Debian's build ran the cold message above in 84 µs, against 114 for a plain build, which promised two cores. In two drills side by side it saved 6% of the interpreter's time, and nothing that showed in a node's.
- **Smaller shuffles.** Sending a copy's three long words only when they are new took its 20 bytes to 13.7, for 12 ns of packing and unpacking. By estimate that leaves 2% of an analyzer, and it needs a second kind of message. zstd gave 15.6 bytes for 38 ns, or 11.6 for 78.
- **Listing the evidence's counts, to fetch them ahead:** 34 ns against 33.
- **Zigzags walked on lanes, streaming between descriptors, and more prefetches** in the search for losses, the sort and the join: none showed.
- **Huge pages for Python's own memory.** Only 24 MB of it could be collapsed, and the cold message took as long.
- **An analyzer that looks for an expected message every 15 ms, and is not woken.** With three analyzers and one prober it woke a tenth less often, at the same cost. Not tried at full size.

## Not tried

Reading only some of the unmarked loopbacks' payloads could save a core, and cutting large copies short half of one. Both would find or place changed payloads more slowly.
Working out the open ports from those before, when what is avoided changes, would save about 0.1.
