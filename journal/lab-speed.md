# A cheaper lab, with the same bytes and draws

The lab now takes about 30% less CPU for each probe, and a lossy border no longer adds a third to that. A simulation takes 17 to 50% less.
It keeps shared payloads once, tries ports and faults in bulk, and streams frames past the cache. Every seed replays as before.
The same effort made the prober and the analyzer no faster, as far as could be measured.

## The problem

`larkfield-production` filled a 32-core machine, of which the lab took 11 cores, so the probers shed what `healthy` needs. The lab was also half of a heavy simulation.

## Method

- **Same results.** Seven seeded simulations of nine virtual seconds, from four campaigns and two drills, were digested before and after: every packet sent and received, the ground truth, alerts and outcomes.
  The last step, which only took a prefetch out of the capture, had tests alone. `packet_path.py --check` found no wrong state in two runs of 12 million probes.
- **Profiles by line.** With `NUMBA_DEBUGINFO=1 NUMBA_BOUNDSCHECK=0`, a kernel's cached object file goes through `addr2line -i`, which puts `perf`'s samples on inlined steps.
- **The machine** was a 2.1 GHz Xeon whose other cores were busy. Like runs differed by up to a third, so only runs that took turns can be compared.

## Results

| `benchmarks/packet_path.py`, shared rings, ns; three runs each, in turn | `e90436e4` | now | the aim |
| --- | --- | --- | --- |
| the lab, for a probe | 259, 287, 313 | **216, 189, 212** | |
| the prober, with the reply | 139, 155, 162 | 150, 139, 151 | 70 |
| the analyzer, for a copy | 95, 103, 116 | 107, 100, 116 | 60 |

| CPU seconds of a simulation, side by side | `e90436e4` | now |
| --- | --- | --- |
| `production:4`, to second 6: large copies, and garbage | 30.0, 29.1, 26.2 | 15.1, 15.3, 14.1 |
| `production:3`, to second 10, one run | 14.0 | 11.6 |

The newer commit has other changes too, which gave the same packets on these seeds. Nothing here was timed at full size by itself.

**What it cost.** The lab's kernels take 77 s to compile, against 58; new traits of switches share in that. It was 95 against 65 until the three largest steps were pasted into their callers.

## The floor

A program in C passed frames of 1,216 bytes from one core to another.

| ns for a cache line | a pool of 12 MB | a pool of 400 MB |
| --- | --- | --- |
| writing, plainly | 5 to 11 | 12 |
| ... claimed 2 kB ahead | 4 | 7 |
| ... streamed | 3.7 | 3.3 |
| reading, fetched 2 kB ahead into the first cache | 3.8, or 8.5 if streamed | 6.3 |
| ... 4 to 8 kB ahead into the second | 3.5, or 7 if streamed | 5 to 6 |

A probe of the mix is seven lines, so the floor here is about 25 ns for the lab and 35 for the prober. In a drill the lab's writing cost about 11 ns a line, as from memory, so it now streams.
**That moves cost to a reader whose pool would have stayed in the cache,** as the benchmark's does. It may hide a small gain in the nodes, and it does not flatter them.

## What each change gained

Only rows that say so took turns. The others are one or two runs, minutes apart.

| change | measured on | before | after |
| --- | --- | --- | --- |
| copies get their bytes only when a simulated analyzer reads them | five digest runs, in s | 159 | 127 |
| the simulator keeps freed memory | `production:4`, side by side | 27.5 | 21.9 |
| ports with events are found by a table of bits and tried together; a loopback's tail skips the outbox | `forward` | 245, 251 | 188, 199 |
| frames are streamed | `send`, in turn | 52 to 61 | 34 to 37 |
| a tail is summed once a read; no division for the sample; no search for a way to a neighbour; waiting copies share their payload. Changed together | `forward` | 166 | 131 to 168 |
| packets that a lossy switch spares stay on the express way | the lab while a border loses 0.1%, one after the other | 316, 322 | 235, 246 |
| frames are fetched before they are described | the prober's `send`, in turn | 17 to 19 | 14 to 16 |
| the writer skips unused steps and fetches addresses; replies and copies are fetched 6 kB ahead; the join fetches both lines of a trace | `write`, `match`, `parse`, `join`, in turn | | no clear change. They aim at cache misses and follow-up rows that a drill's profile showed and the benchmark lacks |

## Wrong guesses

- **A gain that was the machine's.** One set of runs showed the prober at 143 against 182, and a copy at 98 against 132. They had not taken turns. In turn, the difference vanished.
- **Drawing for a fault in the packet's own turn was not enough.** The slow way also hands waiting copies over, which draws. Four of seven digests changed while the property test passed. A packet that would have set that off still goes the slow way.
- **Looking up a copy's switch early,** for 16 copies at a time, made parsing no faster, and was taken out.
- **Numba's checks for negative indexes.** With all of them patched out, the lab gained about a tenth in runs whose noise was as large. Not worth a cast on every index.
- `rep movsb`, `cldemote` and `prefetchnta` were all slower in the C program.

## Not done

- The prober's writing is flat: routes a fifth, layers a fifth, heads a fifth. Parsing a copy is flat too. The aims need a redesign, not more prefetches.
- Marked probes still go hop by hop, at about 1,400 ns each. An express way for them might save half a core at full size.
- UDP trains cost the prober 710 and 748 ns, of which the kernel has about 470. Gathering shared tails in `sendmmsg` might save 100. Veths were not timed again.
- `make bench` took 2.83 cores with a p50 of 0.99 s, in one run. The aim is 1.4 cores.
- Building Larkfield's fabric takes 5.6 s, spread over the checks' dictionaries, and 4.8 without the garbage collector. A million NICs need those checks on arrays.

## A second pass, which gained 3%

One prober's mix at 70% of the plan went through the lab in virtual time. Old and new ran **at once on one core**, so that both met the same neighbours: like runs then agreed to 1%, where runs in turn differed by a third.
Bytes, counts and the dice were the same after every change.

| change, by itself | ns for a probe, before | after | kept |
| --- | --- | --- | --- |
| the tables are passed as one address, and copies that are written at once are not first set aside | releasing 41.7 | 37.2 | yes. The kernels also compiled in 52 s, where the last figure was 77; the two did not take turns |
| frames are streamed from where they lie, and not through a stage | sending copies 15.2, replies 32.4 | 13.6, 32.6 | yes. Replies wait for memory |
| only hops whose switch has a link event are looked at; the next lot is fetched early | carrying 159.6 | 157.2 | yes. This method cannot show the fetching, since the frames are in the same core's cache |
| no checks for negative indexes | all 249 | 245 | no |
| tables staggered, so that their first lines fall in different cache sets | 231, 233 | 231, 233 | no |
| huge pages for the shared tables; and for the rings too | 233; 231 | 233; 227 | no |

So the guess of cache and TLB misses was wrong: carrying is some hundreds of instructions for each probe, and no line has over 2% of the time.
Two workers for each prober in place of five gained more, about 13%: see [Room to spare on a full machine](full-machine.md).
