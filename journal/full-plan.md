# Sending the whole plan at 12,000 switches

A prober may now send 6.5 million probes a second, and a large fleet's follow-up takes the time that its probers have in hand.
A probe costs the prober about 15% less and the lab about 12% less. A prober that is short of time first stops reading payloads, then gives up follow-up, and only then sheds its baseline.
`larkfield-production` now passes on 32 fast cores. **It takes 16 cores where the aim was 12.** Its p99 was 5.02 s in the last run, against an aim of 5.
**Skimming payloads has since been [deleted](room-to-spare.md).**

## The problem

On a Xeon of 32 cores the drill sent 30.8 million probes a second, and 69% of sound switches read `partial`. On an EPYC it sent 38.4 million, with CPU to spare, and 12% did.
So there were two limits. The second was `max_rate`: every prober sat at 97% of its 5 million, and at a pace of 96%, for the whole drill.

An eighth of the drill (`benchmarks/eighth/`, here with all 16 borders) showed the same on idle cores, in one run each.

| `max_rate` | million probes a second | pace | ToRs that read `partial`, of 1,250 | the check |
| --- | --- | --- | --- | --- |
| 5 million | 4.86 | 96% | 14 to 70; 76 to 597 after a leaf was switched off | fails |
| 5.8 million | 5.38 | 100% | 10 to 54; 12 to 87 | passes |

The baseline is 4.09 million of those. In a quiet second, boosts take 0.5 million to hosts and 0.18 as loopbacks, top-ups 0.24 and 0.2, and marked probes 0.05.
Each test of a rack and class loses about one probe in its window, and needs about 2,500 more for it. A fault at a border doubles the boosts. So the day needs 43 million a second, and 48 at its peak.

## What is shed, in order

| step | when | what it costs |
| --- | --- | --- |
| seven in eight payloads of unmarked loopbacks go unread, if the NIC says that the checksum is right | over 65% of its core, or late | see below |
| short zigzags, with the pace from 100 to 96% | late, or follow-up is short | as [before](even-sending.md) |
| follow-up, from at most 1.4 times its allowance down to 0.7 | late, and losing more time | top-ups go first, then boosts of racks that lose no more than the rest |
| the baseline | only after that | most ToRs turn `partial` |

The two bounds of follow-up come from the runs above, and the third step was not measured by itself.

**Payloads.** [The study](cheaper-design.md) would always have compared only one in eight. But only loopbacks show corruption on a ToR's way up, and it then gets 300 compared ones a second.
Corruption of 0.1% that keeps the checksum would be missed for 7 s once in eight times, by arithmetic. So all are compared while there is time, and nothing that is marked, ordered or sent for a verification is ever skimmed.
In the full-size runs below the probers skimmed nearly all the time.

In an eighth of the drill, four ToRs corrupted 0.1% of what they sent upwards, two of them keeping the checksum. With skimming forced on, those two were paged in 2.3 and 3.2 s, and the others in 2.6 and 2.7.
With it forced off, the times were 2.2 and 1.9 s, and 2.8 and 2.8. That is one run each, and too few faults to show the tail. The two runs shared eight cores, and both failed the check of coverage with 14% `partial`.

**AF_XDP does not pass on the NIC's word.** Its hints are the time, the hash and the VLAN. So a prober on AF_XDP reads every payload, and pays 20 to 30 ns a probe more than on the lab's rings. Packet sockets do pass it on.

## Each change by itself

Four seconds of one prober's real rounds were replayed through the writer, the lab and the reader on a 2.1 GHz Xeon. Old and new ran at once on one core, where stages that had not changed agreed to about 2%.
Digests of the bytes, the rows and the admitted runs stayed the same. Two small simulations gave the same alerts, odds and counts.

| change | stage | ns a probe, before | after |
| --- | --- | --- | --- |
| the lab keeps each pattern in cells of the reply ring, and writes one line of a loopback, not 19 | the lab's replies | 41.5, 42.1, 41.3 | 24.9, 24.9, 24.3 |
| ... **which costs the prober,** probably since the frames then lie on more pages | reading and matching | 56.7, 57.0, 54.6 | 65.1, 65.8, 64.0 |
| skimming the baseline | the same | 65.1, 65.8, 64.0 | 45.6, 45.8, 44.0 |
| skimming boosts and top-ups too | the same | 41.1, 40.6, 43.1 | 34.2, 33.0, 35.8 |
| the lab follows a route with no branch for each layer | forwarding | 171, 177, 161 | 165, 168, 152 |
| a block of routed probes is not sized as if each had 16 layers | writing and sending | 61, 62 | 58, 61 |
| the Ethernet header is added while a frame is streamed | the same | 59, 59 | 55, 53 |
| a boost's few probes are aimed without a call | the same | 49, 54 | 47, 52 |
| a rack's boost is admitted with one division for each turn | admitting | 4.0, 4.1, 4.1 | 2.1, 2.0, 2.2 |

Three changes were not timed alone. The lab reads a busy prober's ring every 6 ms, which blurs round trips by as much; its workers then woke 2,400 times a second, not 5,900.
Loopback top-ups go in runs of four. And that ring is twice as large, since it had refused up to 2,300 sends in a drill.

| an eighth, both with `max_rate` at 6.5 million and a pace of 100%, side by side on four cores each | `7f78eea2` | `b2aff173`, which lacks the last skimming and admitting |
| --- | --- | --- |
| million probes a second | 5.37, 5.34, 5.80 | 5.28, 5.27, 5.27 |
| the prober, in cores | 0.94, 0.93, 0.90 | 0.80, 0.81, 0.73 |
| the lab, in cores | 1.44, 1.44, 1.39 | 1.26, 1.29, 1.14 |

## At full size

By the acceptance checks, on 32 cores, one run each with other seeds. All paged 300 of 300 faults with no false alert.

| machine; what it had | million probes a second | `partial` | p50, p99 s | probers, lab, system in cores | verdict |
| --- | --- | --- | --- | --- | --- |
| Xeon; `7f78eea2` | 30.8 | 69% | 2.9, 6.1 | 6.7, 9.9, 18.4 | fails |
| EPYC; about the same code | 38.4 | 12% | 2.4, 6.5 | 6.4, 8.0, 16.2 | fails |
| EPYC; the higher cap, skimming the baseline, the lab's changes | 42.9 | 5.5% | 2.5, 6.4 | 7.4, 7.9, 17.8 | **passes** |
| EPYC; and the larger ring | 43.7 | 4.8% | 2.3, 5.5 | 7.1, 8.0, 17.0 | **passes** |
| EPYC; `50fe8fc3`, with all of these, and cheaper analyzers and localizers | 43.8 | 2.7% | 2.2, 5.0 | 6.5, 7.7, 16.1 | **passes** |

`partial` includes readings that the check excuses. The probers now send 14% more on the cores that they took before. The Xeon was not run again, nor were 24 cores.
With six failures of analyzers added, on a host that withheld a core, the pace fell to between 55 and 92% during the fault at a border, and two faults were paged late. So there is still little to spare.

## The distance from the floors, and what stands in the way

| stage | floor, ns a probe | now, replayed | cores of one prober at full size, in the fourth run above |
| --- | --- | --- | --- |
| write and send | 12 | 48 | 0.34 |
| list, read and match a reply | 7 | 38 | 0.22 |
| look for losses, admit, clear and report | not counted | 16 | 0.11 |
| Python, messages and the kernel | | | 0.24 |
| the lab, without its copies | 48 | 160 | 1.0, with them |

- **The profile is flat.** By line, streaming to the ring is a fifth of the writer, and no other line is over 7%. In the lab no line had over 4%. No Python function has over 0.02 of a core, beside its kernels.
- **The floors assume 3 ns for a cache line, and this Xeon takes [4 to write one and 8 to read one](packet-costs.md#the-floor).** A probe's 2.9 lines of frame, descriptors and row, and its reply's 2.3, are then about 30 ns.
- **A quarter of the probes are loopbacks, and take half the time:** 340 ns in the prober and 350 to 410 in the lab, where a routed probe takes 85 and 200.
- **With Python and messages at no cost, eight probers would still take over 5 cores.** A system of 12 needs fewer probes, or fewer and wider probers: see the study's steps 3 and 8.

## Failed attempts and wrong guesses

- **That the probers were only short of CPU.** The cap bound as soon as they were not.
- **The study's shared payloads.** The lab would hand each loopback home with a tail that all share, and so in the prober's own cache. No NIC does that. Cells give the lab the same saving, and the prober reads cold memory.
- **Top-ups that wait for a new loss's boost.** On 500 racks with a fault at a border, one run each, loopback top-ups fell from 70,000 a second to 41,000 and 47,000, and those to racks not at all. That is 1% of the probes, and `partial` could not be told from noise.
- **A stage that fits the first cache,** of 32 kB: 75 ns against 68. **No prefetch into the stage:** no change.
- **Choosing the compared payloads by order of arrival,** so that they lie together: no change. The cost was elsewhere: a few ordered loopbacks in nearly every round of follow-up had kept all of it from being skimmed.

## Not built

- **A run of loopbacks that shares its layers.** The profile puts the gain at about 8 ns a probe in the prober. It takes a third descriptor for each frame, which would cost a real NIC's driver part of that, and the rings nothing.
- **Moving racks from a slow prober to others** ([MIL1](bugs/MIL1.md)). With the default `max_gbit`, Larkfield's probers can each take only 4% more. Zigzags would have to move with the racks, a rack that changes hands is paged later,
  and probers that disagree on the shares leave racks unprobed. The simulator cannot try it, since computing takes no time there.
- **`tenth` on veths** ([LAB1](bugs/LAB1.md)). Several lab workers for each veth were added later.
