# The lab: honest packets at Larkfield's rate

**The problem.** The stand-in network has to forward real bytes hop by hop, and still carry about 28 M probes and
11 M copies a second in some 14 cores, within a few milliseconds: the system takes a reply as missing after 50 ms.

Figures are from `benchmarks/lab_throughput.py` on a 32-core AMD EPYC virtual machine, over UDP trains on loopback.
The machine was doing other work, and the same code varied by up to 2x with it, so the load average is given where
it matters. "The mix" is 25 M small, 1 M large, 1 M tours, 0.6 M large marked and 0.3 M small marked probes a second.
[lab-express.md](lab-express.md) tells how the data plane was later rebuilt, and has the present figures.

## The shape

- `Network` (`model.py`) has no sockets and no clock: packets and `now` go in, packets come out. The workers, the tests
  and anything in virtual time run the same object. Making one for a 55-switch fabric took 10 ms.
- Workers are forked processes, one for each 12,500 NICs of a prober, and share that prober's socket. Threads were not
  tried: even after tuning, a seventh of a worker's time is Python, and 16 threads would queue for the GIL.
- What must be common is in shared memory: events, sequence numbers (an atomic add), counters, the ground truth. What
  need not be is worked out by each worker alike: a host's stalls follow from its own seed alone.
- A waiting copy is a 48-byte record that points at its packet, which six copies share. It becomes ERSPAN only as it
  leaves, beside the others of its size for its analyzer. So each has its own delay, and a train still holds 52.
- The lab builds its headers with its own code, not the system's, so that each checks the other. Scapy decodes them,
  and the reset equals a real kernel's byte for byte, once the four hops of TTL are given back.

## Where the time went

| ns a probe, no sockets | small | large | tour | marked, 512 B | marked, small | the mix |
| --- | --- | --- | --- | --- | --- | --- |
| first version (load 5) | 112 | 600 | 113 | 4,284 | 4,080 | 332 |
| cache misses hidden (load 6) | 93 | 160 | 112 | 1,421 | 903 | 146 |
| final code on a crowded machine (load 58) | 164 | 339 | 220 | 2,792 | 1,718 | 268 |

**Wrong guess: that a copy costs its `memcpy`.** Small copies cost as much as large ones, 350 ns each. A pointer chase
showed why: 8-12 ns a step within 256 KB, but 176-201 ns at 2 MB and 222-296 ns at 64 MB, with or without huge pages.
Here anything outside L2 costs a trip to memory, and a marked probe made such trips one after another.

- Huge pages for the tables: 7,571 ns became 6,784 for a marked probe, within the noise. Dropped.
- The timing wheel was a linked list of copies. Now a bucket takes entries in runs of 32.
- Sequence number, clock and port are filled in for 256 copies at a time, in the order in which they were made, with
  their cache lines requested ahead. An atomic add for each copy as it was made waited for every miss in turn.
- The NIC, host and ToR of later packets are prefetched, and so is the packet of a copy that is about to be written.

Those three went in together, with a one-multiply ECMP hash and a smaller outbox, so their shares are not known.
Later, a tight loop for unmarked packets at switches without a fault (`_coast`) took a small probe from 200 to 156 ns
in back-to-back runs under load. It still takes every switch's own routing decision.

| with sockets, the mix | probers sending | workers each | ns a probe | cores for all 8 | worst wait |
| --- | --- | --- | --- | --- | --- |
| first version | 3 | 2 | 617 | 17.2 | 421 ms |
| cache misses hidden | 2 | 2 | 589 | 16.4 | 145 ms |
| the same | 2 | 1 | 399 | falls behind, at 2.9 M/s a worker | 1,231 ms |
| kernels called without type lookup | 2 | 2 | 541 | 15.1 | 85 ms |
| final | 2 | 2 | 455 | 12.7 | 19 ms |
| final | 2 | 3 | 618 | 17.2 | 13 ms |

"Cores for all 8" is scaled up from the probers that sent; all eight at once were not run. The wait is in the gateway's
socket, with each 10 ms slice arriving in one burst. The profile was 49% compiled loops, 31% kernel and 14% Python.
**Missed:** the aim of 150 ns for a small probe *with* sockets was not measured alone, and the mix is three times that.
Without the privilege to enlarge socket buffers (4 MB here), one prober at full rate lost 0.6% of its probes at the
gateway. Such probes never enter the fabric, and `hopsight lab counters` shows them as `overflows`.

## Two traps in Numba

- **Signed products are promised never to overflow.** Packets left the prober for a spine, with no border between.
  LLVM had concluded that a product of two positive numbers is positive, and dropped the mask that keeps `mix` to 63
  bits, so ECMP chose among twice too many neighbours. A hash must multiply with `wrapping_product`.
- **Every step got a way in from Python**, which unpacks some 45 arrays. The first kernel alone took 39 s to compile.
  Without those wrappers (`jit.inner`), all three take 22 s.

## Where the drill format left a choice

- ECMP hashes the outermost header, with ports only if that is TCP. A blackhole picks by the innermost 5-tuple.
- ERSPAN III has no field for the port, so it goes in the platform subheader (ID 3). The clock ticks in 100 us.
- `keeps_checksum` changes a second payload word by the opposite amount, and leaves the TCP header alone: patching the
  checksum would be easier to detect.
- `min_bytes` counts IP bytes at the fault's stage. A `peer` that is a host means the link to its first NIC.
- 5% of hosts are busy ten times as often as the average. A busy host holds every reply until its stall ends.
- A held reply crosses the fabric as it is when it leaves, so writing `wire.parquet` waits for the last of them.
- A packet with no route, no TTL left or a bad header checksum is `switch_dropped` without an event, and counted.
- Delays are rounded to 2 ms, and may be at most 120 s. One switch or NIC can be in 16 events at once.

## A late reply that the ground truth called prompt

`false-leads` failed once at `b3a88da`: 24,768 marked probes to one busy host were `host_timeout`, and `answered` on the wire.
A held reply's fate was settled by the time at which it was due, not the time at which the lab got round to it, and in
that run the lab fell 155 ms behind. The record has no arrival times, so that this was the cause is an inference; that
the lab could do it is shown by a test. The fate now goes by the lab's real clock.
