# Packets on rings of descriptors

Probes, replies and copies travel as frames on rings of descriptors: in memory that is shared with the lab, or by AF_XDP on real interfaces.
On shared rings a probe costs its prober a third of what it did on UDP trains, and the lab half. They stand for a zero-copy NIC less its driver, and measure none.
On veths, which copy, AF_XDP saves next to nothing. No zero-copy NIC has been tried.

## The problem

`larkfield-production` needs over 30 million probes a second. On UDP trains the probers sent about 21, and the 32-core machine was full.
Half of a prober's time, and of the lab's, went to its sockets. A sketch of rings, on an EPYC, had cut a probe from 397 ns to 126, against a floor of 28 that memory sets.
It had no bounds checks, needed a folder in `/dev/shm`, polled while idle, and had never met a second prober or a killed node.

## Where the time goes

`benchmarks/packet_path.py`: one of eight probers' baselines under the drill's faults, with the prober, one worker of the lab and an analyzer each on a core.
The machine was a 2.1 GHz Xeon (Emerald Rapids) whose other cores were all busy. It is about 1.5 times slower than that EPYC, so compare only within this page.
The wires took turns. `5743450` ran the same stages under the sketch's harness, and its plan has a fifth fewer loopbacks, which flatters it.

| ns of CPU; three runs | a probe with its reply: prober | lab | a copy: analyzer |
| --- | --- | --- | --- |
| UDP trains with lent pages, `5743450` | 526, 633, 615 | 763, 893, 850 | 161, 188, 176 |
| **shared rings** | **206, 206, 214** | **405, 420, 413** | **161, 165, 165** |
| UDP trains today, without blanks or lent pages | 793, 827, 845 | 901, 919, 950 | 206, 206, 211 |
| the aim; the floor, on the EPYC | 70; 28 | | 60; 16 |

| on shared rings, one run | write | send | receive | match | look over | **prober** | lab | cache lines that cross cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small probe | 45 | 20 | 6 | 29 | 22 | **123** | 253 | 3 |
| large probe | 46 | 22 | 5 | 28 | 23 | **124** | 273 | 3 |
| large loopback | 217 | 59 | 11 | 193 | 26 | **506** | 701 | 26 |

**The aims were missed,** by about two times on the EPYC's scale. Loopbacks are a quarter of the probes and over half of the cost. A fifth of the prober's time here is Python and NumPy,
and two fifths of its main thread's in a drill. A copy's cost is nearly all parsing and joining, which rings do not touch.

In a 65 s drill of `larkfield-production` on a 32-core EPYC the probers sent 30.5 million a second on 6.4 cores, beside a lab of 10.3, and a quarter of the machine was idle.
**That is still not the whole plan.** The pacer counts a thread's waits for a core twice, and held the pace at 40 to 70%.

## What each change gained by itself

| change | measured on | before | after |
| --- | --- | --- | --- |
| rings, with one shared tail for each pattern | the mix: prober; lab | 526 to 633; 763 to 893 | 235; 421, with the next two (the first rough run gave 292; 410) |
| zigzags walked a hop of all at a time, and one writer for all probes | a loopback's `write` | 329, 332 | 258, 253 |
| ... which cost | a large probe's `write` | 47, 47 | 54, 51 |
| a payload is compared with its pattern, and summed only if it differs | a loopback's `match` | 230, 218 | 190, 187 |
| a zigzag's ports are fetched ahead, and a row's fields read once | the mix's `write` | 94, 103, 104 | 82, 85, 85 |
| replies that were sent and arrived together are timed once; rows are fetched ahead | the mix's `match` | 77, 79, 80 | 68, 69, 74 |
| `slots.itemsize` is no constant to Numba, so each packet had a division. Changed together with the pools' blocks | the mix's `send`; a copy's `receive` | 31; 21 | 23 to 26; 11 to 13 |
| a constant length for a reset's checksum | a copy's `parse` | 78, 86, 89 | 80, 87, 84. Taken out again |

The lab's forwarding was left nearly as it was. It sums a shared tail once for every 128 packets, and skips the checks of a loopback whose headers are those of the one before. Neither was timed alone.
Its profile is flat: no 40 instructions take over 3% of its time. It still copies every byte that comes home, since handing back a descriptor of the shared tail would let the prober read from its own cache.

Huge pages were not tried beyond one call, which was refused: the machine has them off for shared memory. A loopback's frames touch a new page every three packets.

## Choices

- **The lab owns the memory,** in sealed memfds that it hands out at a Unix socket. A node that restarts maps the same rings. No file is left behind, and `/dev/shm` plays no part.
- **One ring for each worker and node,** merged by the reader in the order of their stamps. One ring behind a lock would stop 31 workers whenever the 32nd lost its core.
- **Nobody waits.** A full ring drops and counts, before it publishes anything later. A prober that finds no room takes its probes back, and they count as never sent.
- **Only the lab's workers sleep on a ring,** on an eventfd that the prober writes once a step. Nodes already woke by their timers.
- **Blanks and lent pages went.** UDP now serves only a lab on another machine, or an older release, and costs a third more than it did.

What flatters the system: frames are packed to cache lines, where a NIC uses 2,048 bytes each (the sketch measured 163 ns for 126, and for a copy 161 for 86); and an analyzer's rings hold up to 8 million frames, where AF_XDP has 262,144.

## What went wrong on the way

- **A probe that arrived 14 s before it was sent.** A prober was paused in its sleep, and then stamped frames with the time at which it had meant to wake. The stamp is now read after the sleep, and is never much older than the reader's last empty look.
- **Pools that began again only when empty.** At full size they never were, so the lab walked through all of each. And at 16 MB for each worker they overflowed. Now the first free block is taken, so a pool can be large and stay untouched.
- **The first replies from a restarted lab were skipped,** as if left for an earlier process. Found by reading.

## AF_XDP

The XDP program takes only the common case, and a packet socket stays open behind it. So fragments, jumbo frames, a new queue and an interface that was made again need no code of their own.

| ns for a probe of the mix, on a veth, one run | packet sockets | AF_XDP, copying | the aim |
| --- | --- | --- | --- |
| the prober's writing and sending, with the far end's kernel | 2,327 | 2,034 | half |
| the lab's sending of its replies and copies, with the nodes' kernel | 2,136 | 2,407 | two thirds |

A veth gives each frame a socket buffer, and copies it again before XDP sees it, so receiving is dearer there. Whatever AF_XDP gains will come from a real driver.

**The sketch's 114 wrong states** fit a drop that nobody counted, though that run cannot be repeated. A veth that drops a frame fails the `send` with `EBUSY` and completes the frame as if it had gone.
The sender now takes back exactly that probe. Frames that a link does not take within 50 ms are taken back too, and their socket is closed, or they would leave after their batch was sealed.
A call can also end between a head and its tail, which the first version of that code overlooked.

## Are the answers right?

- `--check` compares each probe's state with the lab's ground truth, under the drill's faults and two that flip bits. In five runs of 20.5 million probes on shared rings, and five on AF_XDP, none differed and every copy was joined.
  Two earlier runs on AF_XDP gave no answer: the benchmark had overflowed the lab's own end of the veth, which counted that. It now keeps fewer slices in flight, and that end has twice the room.
- `crashes`, with its kills, pauses and cuts, passed on shared rings. On veths `first` passed, and so did a small drill that kills and pauses a prober and an analyzer. Each was run once.
- A quiet drill of 18 switches, three runs each in turn: the system took 0.67 to 0.69 cores on rings and 0.77 to 0.82 on today's UDP; the lab, 0.33 to 0.39 and 0.44 to 0.51.

## Not done

`hopsight fleet` on rings between real machines. `tenth` on veths: the lab has one worker for each prober there. A million NICs. [lab-speed.md](lab-speed.md) has the work that followed.
