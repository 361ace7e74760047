# Enough large probes for bit errors

The defaults now buy all the 1,500-byte probes that the promise needs: 1,212 a second for each rack and class, up to 50 Gbit/s a prober.
A busy prober writes only their heads, sends them from more threads, and lends their pages to the kernel.
That suits probers on machines of their own. With two classes, Larkfield and its lab no longer fit one 32-core machine.

Blanks and lent pages have since given way to [rings](packet-rings.md).

## The problem

`max_gbit` was 7, which at Larkfield bought 190 to 380 large probes a second for each rack and class, and half of the ToRs with bit errors were missed.
Only a packet to a host tests a ToR's ports towards hosts, and only once. So two classes need 24 million large probes a
second, and 5 million large zigzags: 362 Gbit/s. A prober had one core.

## How it was measured

On 8 cores: an eighth of each drill's fabric and events, for 40 s, with one prober, one analyzer, and an eighth of the allowance for marked
probes. Other work kept the rest of the machine full, and like runs differed by a tenth or more. Each figure is one run, and nothing was run at full size.
The localizer was the sketch's, content with two thirds of the needed large probes (at `max_gbit` 22, with 85% of those bought).

| an eighth of | large; all, for each rack and class | cores: prober | system | lab | both, times 8 |
| --- | --- | --- | --- | --- | --- |
| `larkfield`, before (12.3 system cores at full size) | about 380; not recorded | 0.80 | 1.20 | 1.19 | 19 |
| `larkfield` | 1,212; 2,457 | 1.29 | 1.72 | 1.69 | 27 |
| `larkfield-production`, before | about 190; not recorded | 0.90 | 1.50 | 1.61 | 25 |
| `larkfield-production`, `max_gbit` 22 | 607; 1,212 | 1.55 | 2.18 | 2.25 | 35 |
| `larkfield-production`, shedding to a pace near 82% | about 910; 1,212 | 1.88 | 2.50 | 2.69 | 42 |

## The options

The kernel's costs are from a small C program: trains of 43 over loopback, in ns a packet, sender and receiver.

| option | figure | |
| --- | --- | --- |
| copy from a buffer, as before | 200 to 275; 110 to 165 | the kernel clears each page, and then fills it |
| patterns written once, so that only heads are | 20 ns to write a probe | kept (`prober/blanks.py`) |
| `sendfile` from a memory file | 300; 250 | dropped: small pages |
| `vmsplice` and `splice` from a ring | 130 to 180; 110 to 150 | kept (`wire/lending.py`): the sending thread's system calls fell from 0.53 of a core to 0.36 |
| three prober processes for one | 2.3 cores, for two thirds of the large probes | dropped: each pays again for every step, train and round |
| sending threads in one process | 1.6 to 1.9 cores, for three quarters | kept (`prober/outlet.py`) |
| a mostly small first boost for a rack | large boosts to racks fell from 533,000 a second to 237,000 | kept; boosts for background loss were a fifth of all probes |
| no large zigzags where lower ones already pass; runs of four at the ToRs | a tenth fewer | kept |
| the checksum's sum in 32-bit lanes | the lab: 118 to 113 ns for a routed probe, 231 to 197 for a zigzag | kept |
| the lab reads 96 trains at once, not 48 | its loops took 0.96 of a core for 4.0 million probes, against 0.59 for 3.5 | dropped |

Not built:

- `MSG_ZEROCOPY`, which copies all the same on loopback.
- Longer zigzags, or one that ends at a host. Each layer takes 20 bytes off the packet that the last switch sees, and a repeat has only 32 mirror points.
- Handing the lab packets in shared memory. Without sockets a routed large probe costs about 160 ns from end to end, and a
  zigzag 530, so an eighth of `larkfield-production`'s baseline would take 0.8 of a core. But no network works that way, so it would flatter the system.

## Lent pages

The kernel does not say when it has finished with a lent page. A lot of probes is written again only once a probe sent three slices
later has been answered; if none is free, the writer copies. So a stalled lab costs time, and never changes a probe in its queue.
This helps UDP trains only. On a real interface the cost is for each packet, whatever its size.

## Shedding

Short of CPU, a prober sheds headroom, and then a quarter of its large probes, for which small ones stand in. It goes lower only when it is
0.2 s behind. Before, one fall could take it from spare headroom to below the promise.

## Wrong guesses

- **That sending only the large probes from other threads would do.** Shedding then moved work onto the first thread, which was the full one: small
  probes stand in for large. The threads now send all of the unmarked baseline. The first still reads every reply, and is full at about 4.2 million a second.
- **That waiting for a core shows a full machine early.** With 6 of 8 cores in use a prober already waited a fifth of the time. Counted eight
  times over, that shed all headroom; it counts twice.

A later list of known issues still said that Larkfield's loss of large packets is found only from 0.8%. That dated from a `max_gbit` of 7. `tests/lab/sim/test_probe_budget.py` shows that such loss does not read healthy under a low cap.
