# LAB1: `tenth` fails on veths, where the lab drops probes that it then has no record of

- **State:** partly fixed
- **Kind:** other
- **Test:** none; `hopsight drill drills/tenth.yaml --wire veth`, as root. It depends on real load, so there is no expected failure

**How it showed.** In [one run on three cores](../packet-kernels.md#veths), 4 of 60 faults were paged in time, and none falsely. The lab's sockets dropped 6.6 million packets.
Of the 293,050 sampled probes that the lab never saw, 22 read `network_timeout`. The judge calls those invented, since a probe that never left can only be `insufficient_evidence`.

**Cause, by reading.** The record was not kept, so the 22 were not traced one by one.

1. On veths the lab had one worker for each prober, which forwarded under a fifth of what that prober plans. Its packet ring fills, and the kernel drops the rest frame by frame.
2. Those probes have left the prober, whose sends succeed. The lab only counts them, as `overflows`. They get no row in its ground truth, so the checks take them as never sent.
3. Such a probe has no copy. `analyzer/verdict.py` then gives a definite outcome in only one case: the prober dropped nothing and was not held up, and either the probes on both sides of the run
   left a trace, or some run of the round lost probes one by one. A ring that is full for a moment can give either pattern. A long overflow holds the prober up, which would explain why the others were undecided.

If so, the 22 were lost between the prober and its first switch, and `network_timeout` is true of them. The checks accept it for the lab's own `prober_loss`, which does leave a row.

**Fix.** A fabric of over 140 switches for each prober now gets several lab workers for each veth, on up to half of the cores, and veths with 16 queues. They take the socket's blocks in turn, and reply in any order.
The check is as it was.

| 3 of `tenth`'s 20 pods, with one prober, on six cores; one run each | probes a second | copies | p50, worst s | sound switches not healthy |
| --- | --- | --- | --- | --- |
| one worker | 92,000 | 297,000 | 3.9, 7.4 | all |
| three workers | 247,000 | 534,000 | 2.0, 4.1 | 79% |

Both paged all five faults in time, with no false alert and no wrong outcome.

**Left.** A packet costs the lab 3.6 µs, so `tenth` needs about 13 cores for the lab alone. It has not been shown to pass. Its probers will also need more sending threads than they have, which [a patch](../patches/threads-on-interfaces.patch) gives them; that has not been run on a busy prober. A probe that overflows the lab's socket still gets no row.
