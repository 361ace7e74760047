# What a probe and a copy cost, and why that hardly fell

Usual copies have a reader of their own, and tokens and NICs are worked out on vectors. The packets and the evidence are the same.
In the benchmark a copy costs a quarter less, and a probe about a tenth less. **In a drill that is about 5% of a prober, and no clear part of an analyzer.**
The aims of 70 and 60 ns are missed. Half of a probe's cost is waiting for memory, and two thirds of a copy's lie outside the benchmark.

## The problem

At full size the probers took 5.5 to 6.5 cores and the analyzers 4.5 to 5.5, on a machine that was full. That is 400 ns for a copy, where `benchmarks/packet_path.py` showed 105.

## Where the time goes

`perf` on one run of `larkfield-production` before this work, on a 32-core EPYC. Numba's kernels were named by a map of their addresses.

| cores | 8 probers | 6 analyzers |
| --- | --- | --- |
| writing probes; parsing copies | 1.7 | 0.8 |
| reading and matching replies; sorting and joining copies | 0.7 | 0.5 |
| looking for losses, and caps; evidence | 0.5 | 0.5 |
| libc: comparing large payloads, copying messages, `malloc` | 0.6 | 0.6 |
| Python and NumPy | 1.9 | 1.1 |
| the kernel: wake-ups and TCP | 0.5 | 1.0 |
| CURVE and ZeroMQ | | 0.4 |
| all, with the rest | 6.5 | 5.5 |

The benchmark leaves out the evidence, the message to each copy's owner, and all Python. It also has only the census, of which 1 copy in 75 is large; with follow-up about 1 in 6 is, at 25 cache lines each.

**Python's share is flat.** Samples of the thread that holds the interpreter show 30% in the calls for each lot of 768 kB, and 14% in those for replies. No other function has 4%.

## The floor

On the 2.1 GHz Xeon that all other figures here come from, a loop in C that only prefetches lines which were streamed to memory takes 4.0 ns a line.
Fetching 6 or 24 kB ahead, or in 4 or 8 streams, makes no difference.

| | cache lines | ns at that rate | reached |
| --- | --- | --- | --- |
| a probe of the mix: 5.6 of reply, 2.2 of frame, 1.5 of descriptors and passes over its row | 9.3 | 37 | 118 to 139 |
| a copy of the census: 2.3 of frame, 1 of descriptor, record and trace | 3.3 | 13 | 70 to 80 |

A quarter of the probes are loopbacks, which come home whole. They are 6.4 of the 9.3 lines, and only fewer or smaller loopbacks would change that.
A core cannot do its arithmetic while a burst of prefetches waits, so the two costs add up.

## What each change gained by itself

Recorded packets were replayed through single stages. The old and the new code took turns on one core, a few milliseconds each, and these are medians of 12 to 80 turns.
Runs minutes apart differed by up to 40%. The rows marked * are from `perf` in such runs, and are rough.

| change | stage, ns | before | after |
| --- | --- | --- | --- |
| a reader for usual copies: about 200 instructions for 430 | parsing the census; with follow-up | 57; 65 | 35; 52 |
| Speck on 64 lanes, with a masked end | deciphering*; enciphering* | 3.5; 4.0 | 1.2; 1.8 |
| ... and an owner's count stays in a register | the shuffle | 17.8 | 8.8 |
| a copy's row is found once, in a pass of its own | the join | 20.4 | 16.0 |
| NICs by floats, on vectors; one draw for each hop of a zigzag | aiming* | 19 | 10 |
| loopbacks are counted a hop at a time | counting* | 5.7 | 2.3 |
| ... the last two with Speck | writing | 58 | 44 |
| traces that have left the cache are fetched ahead; equal paths are compared as vectors; no `np.unique` | evidence; mirrors; new traces | 33.3; 3.4; 3.8 | 28.9; 2.6; 2.5 |
| rows are fetched ahead for a round's report | listing | 2.4 | 1.4 |
| `rounds.join` joins bytes | µs for five small tables | 8.7 | 2.0 |

Not timed alone: two calls fewer for each lot, a running sum for `max_rate`, a rack's boost admitted without `rack_turn`, and overdue rows fetched ahead.

## Results

| old and new in turn | `2a57ba4d` | now | the aim |
| --- | --- | --- | --- |
| `packet_path.py` on rings: a probe, ns | 139, 141, 130 | 118, 139, 137 | 70 |
| ... a copy | 108, 105, 94 | 80, 70, 77 | 60 |
| ... the lab, whose code is the same | 188, 205, 171 | 197, 199, 204 | |
| an eighth of `larkfield-production` as a drill: the prober, in cores | 0.96, 0.96 | 0.92, 0.90 | |
| ... two analyzers, in ns a copy | 326, 321 | 322, 325 | |
| ... the lab, in cores | 1.67, 1.57 | 1.83, 1.75 | |

The lab's rows suggest that the new code met a slower machine, by about a tenth: taking turns on one core, the two labs cost 136 and 132 ns. Nothing here was timed at full size by itself.
Three seeded simulations sent the same bytes at the same times. `--check` found no wrong state in 102 million probes on rings, and every copy was joined.

## Failed attempts and wrong guesses

- **Heads in columns.** A blank head with checksums patched on vectors took 14.5 ns, and six words worked out in columns 19.5, where the plain loop takes 11.5.
  That loop waits 8 ns for each frame's line, and does its arithmetic meanwhile. Taken apart, it does one after the other.
- **Constant lengths in the general parser,** and a prefetch of the switch. It still ran 430 instructions, many of them to move registers to the stack.
- **A loop of its own for resets, with each NIC's address fetched ahead:** 39.6 ns against 39.1. Taken out.
- **Not tried:** lots of 2 MB, which might save 5% of a prober, but let it queue less than half as many slices; and one descriptor for the layers that a run of loopbacks shares, which might save 7 ns.

## Veths

| ns for a probe of the mix, three runs each in turn | packet sockets | AF_XDP, copying | the aim |
| --- | --- | --- | --- |
| the prober, with the far end's receiving | 1,931, 1,989, 1,751 | 1,966, 1,907, 1,805 | |
| ... the share of that receiving, by `perf` | 33% | 46% | |
| ... so writing and sending alone, in the first runs | 1,130 | 910 | half |
| the lab's sending, with the nodes' receiving in the kernel | 1,767, 1,869, 1,568 | 2,211, 1,994, 1,873 | two thirds |

**Both aims are missed.** Three quarters of the prober's time is in the kernel, which makes a socket buffer for each frame and a page for each tail.

**`tenth` fails on veths.** The lab has one worker for each prober there, which forwards about 300,000 probes a second, and each prober plans over five times that.
One run, on only three cores, paged 4 of 60 faults in time and none falsely. The lab's own sockets dropped 6.6 million packets. Of the 293,050 sampled probes that it never saw, 22 read `network_timeout`
and the rest `insufficient_evidence`. The check counts those 22 as invented. Most likely they did leave the prober and died in the lab's socket; they were not traced one by one ([LAB1](bugs/LAB1.md)).

## A small fabric

`make bench` is to take 1.4 cores with a p50 of 0.6 s. **It takes 2.2, with a p50 of 0.95 s.** These are one run each, in turn, on 8 cores.

| cores | `2a57ba4d` | with the above, and other changes of the day | ... and standbys that sleep |
| --- | --- | --- | --- |
| two probers | 0.53 | 0.48 | 0.48 |
| three analyzers | 1.01 | 0.88 | 0.84 |
| the owning localizer; its two standbys | 0.36; 0.55 | 0.33; 0.48 | 0.33; 0.38 |
| the whole system | 2.56 | 2.25 | 2.18 |
| million copies a second | 1.77 | 1.43 | 1.45 |
| time to alert: p50; worst, in s | 0.88; 1.57 | 0.92; 1.58 | 0.95; 2.13 |

The middle column also has a fifth fewer copies, so most of its gain is not from the kernels. Another run of `2a57ba4d` took 2.50 cores for 1.40 million.

A standby of a one-cell fabric woke for each of 280 messages a second. It now reads them once a pass. In two runs each of `first`, it took 0.09 cores where it took 0.11 to 0.13.
The price is up to 40 ms more for a takeover; `crashes` passed, in one run.

Nothing polls while idle. A quiet prober takes 0.14 of a core for 100 slices a second, two thirds of it in Python, and an analyzer 0.11 for its 67 shuffles.
The aim would need longer slices, rounds and shuffles, which page later; or one standby in place of two.
