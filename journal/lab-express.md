# A cheaper lab: trains in stages, copies in bulk

**The problem.** In `larkfield.yaml` the lab took about 13 of 32 cores. Faster alerts need twice the scouts.
The aim was a lab two to three times cheaper, and as honest. **In the data plane alone it was met for scouts (3 to 4
times) but not for the mix (1.3 to 2.3). With sockets it was missed: 1.4 times.** The largest part left is the kernel.

Figures are from `benchmarks/lab_throughput.py`, which now sends the drill's mix, with 44 faults and 8 stalled racks
under way. The machine was busy (load 13 to 17), and the same code varied by 2x within a minute. So versions were run
in turn, and every run is given.

## What was built

1. **Stages** (`1847d87`). Up to 128 packets go through one stage at a time: headers, hosts, hashes, the eight hops.
   Each switch still chooses by its own hash. A packet that meets an event, a stalled host, a mark or background loss
   is left to the general path, in its turn. Resets are written straight into the outbox.
2. **Copies in bulk** (`71c99d4`). Some 2,000 copies are numbered at once, with one atomic add for each switch instead
   of one for each copy. One draw gives a copy its loss, its duplicate and its delay. Leaving copies are sorted into
   trains before they are written, so sizes no longer alternate. Large tables ask for huge pages.
3. **Vector stages** (`3c09fe4`), which replaced the stages of 1. A train is turned into columns of 64-bit words, and
   checksums, resets and hashes become vector instructions. A host is 8 bytes in one table, where it was 68 in three.
   Tours go a layer at a time.

| ns, no sockets | before | 1 | 1 and 2 | 1 to 3 |
| --- | --- | --- | --- | --- |
| a scout | 138, 164, 99 | 73, 90, 58 | 72, 75, 64 | 45, 43, 32 |
| a probe of a burst | 130, 141, 90 | 51, 50, 30 | 49, 46, 45 | 34, 31, 24 |
| a tour of 15 layers | 377, 419, 246 | 474, 469, 276 | 479, 405, 392 | 410, 344, 241 |
| a copy, census | 173, 206, 133 | 233, 249, 166 | 97, 147, 139 | 145, 99, 103 |
| a copy, small | 107, 138, 80 | 120, 163, 81 | 53, 100, 80 | 81, 66, 55 |
| a probe of the mix | 210, 241, 145 | 178, 189, 120 | 146, 153, 129 | 112, 105, 109 |

With sockets, the labs were all kept running and fed in turn, 0.8 s at a time, by one prober with two workers.

| ns, with sockets | before | 1 | 1 and 2 | 1 to 3 |
| --- | --- | --- | --- | --- |
| a scout, scouts alone | 321, 288, 323 | 220, 228, 228 | 194, 214, 231 | 202, 194, 209 |
| a copy, marked probes alone | 515, 548, 561 | 534, 549, 535 | 459, 447, 467 | 457, 482, 458 |
| a probe of the mix | 470, 469, 475 | 396, 377, 400 | 351, 334, 363 | 343, 337, 339 |

**How we know that it is honest.** A packet that comes alone never takes the express way. `test_express.py` sends the
same packets alone and in trains, with faults, noise and flipped bits, and demands the same replies, copies, ground
truth and counters. It fails if the express way overlooks the border on the way back, or a switch on a tour.

## What is left, and what did not help

The profile is now 44% kernel, 39% compiled loops and 10% Python. A train holds at most 128 datagrams, which is 5 KB of
resets, and sending one costs about 9 us whoever sends it.

| ns a probe of the mix, with sockets | |
| --- | --- |
| 1 worker against 2 (medians of 6) | 270 against 292, but 28% of probes waited over 20 ms |
| 3 workers against 2 (of 7) | 335 against 279 |
| a nap of 1 ms after a short read, to gather more (of 6) | 308 against 292 |
| 24, 48 or 96 trains a read (of 7) | 280, 279, 278 |
| an outbox for copies of 0.5, 1, 2 or 4 MB (of 7) | 285, 280, 279, 276 |

None of those was kept. Two changes to `wire/trains.py`, which the system shares, were tried as sketches, with twice the
scouts (54 M probes a second):

| | ns a probe | cores for all 8 probers | the sender's own ns |
| --- | --- | --- | --- |
| the old lab, which fell behind | 283, 349, 356 | 19.0 | 78 |
| this lab | 239, 225, 227 | 12.3 | 71 |
| a send as one compiled call | 219, 215, 222 | 11.9 | 71 |
| a train as one datagram of up to 65,000 bytes | 182, 165, 185 | 9.9 | 30 |
| both, with 8 trains a read and an outbox of 1 MB | 155, 152, 159 | 8.4 | 31 |
| the same with one worker; 2% waited over 20 ms | 128, 129, 131 | 7.0 | 30 |

## Wrong guesses

- **That plain stages would take 15 ns a scout.** They took 43 or more. The work was some 300 instructions, and this
  machine runs few of them a cycle when it is busy.
- **That tours would gain as much.** The gain is within the noise. Each layer still looks up a node at random.
- **That the large rows would not matter once fetched in a tight loop.** They were 12% of the mix. With those gone, the
  few packets left to the general path missed the cache on the same rows, for 21% of a scout. They are now fetched ahead.
- **That huge pages make no difference**, as [lab.md](lab.md) found. A mix of scouts and marked probes took 71, 65 and
  61 ns with them, against 73, 73 and 145 without.

The price is compile time: 24 s became 36 s. Numba was compiling a step again for each constant that it was called with.
`jit.inner` now prevents that, which brought it to 32 s in one run.
