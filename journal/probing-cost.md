# What probing costs on real processes

> Superseded: its localizer has been replaced ([deciding.md](deciding.md)), and its caps on large probes raised ([large-probes.md](large-probes.md)).

A prober's core is the limit, and a large probe is about four small ones. So headroom is bought only up to half of
`max_rate`, large probes have their own cap, and a prober that falls behind sheds headroom first. The lab keeps replies in
order, and the localizer weighs a bounded number of suspects in each pass.

## The problem

The method kept its promise in the simulator, which charges nothing for time. On one 32-core machine, `tenth-production`
alerted 38 of 60 faults in time, with both probers at a full core and a pace near 40%. `larkfield` alerted 104 of 300,
with every core full. `perf`, with the compiled loops' addresses named, showed where the time went.

## What was tried

"Short" is the drill's first 32 s. Other work shared the machine, and each figure is one run.

| change | on | before | after |
| --- | --- | --- | --- |
| the lab reads a gateway once a millisecond, instead of waking for each train | short `tenth-production`: both probers' cores spent waking it | 0.19 | 0.02 |
| shed headroom first; `max_gbit` 7, from 10; a pacer that remembers the pace that was too much | the same: pace; switches `partial` | 12 to 100%; 51% | mostly 50 to 80%; 29% |
| suspects ranked by unexplained losses, not by level; no boost for a route that loses many | the same: in time, of 10 | 2 or 3 | 4 |
| the lab's replies in order; no repeat by another route | the same | 4 | 10 |
| the lab's workers read in strict rotation | short `larkfield`: pace | | fell to 1%: **failed** |
| whichever worker is free reads, and replies keep the order of reads; copies leave 4 MB at a time, not 0.5 | `larkfield`: pace before any fault | | 100% |
| 16, then 12 and 4, weighings a pass; 40% of `max_gbit` where all of it is not half enough | `larkfield`: in time, of 300 | 104 | 127 |
| a 64-bit mark for each loss, so that a weighing skips others' losses unread; promising suspects first | the same | 127 | 284 |
| a fault that may yet page, or a promising suspect, does not queue behind known faults | the same | 284 | 294; coverage passes |

In the end `tenth` passes (p99 6.8 s). `larkfield` is still late for 6 of 300 (worst 12.9 s). `tenth-production`, run beside
`tenth`, is late for 3 of 60, and 21% of its readings are `partial`.

## Wrong guesses

- **That speed alone was short.** With the pace at 60%, still 3 of 10 were in time. Two causes were not speed at all.
  The lab's workers overtook each other's replies, which a prober reads as full queues, and those excuse loss in bursts. And
  one shut link made 200 to 300 suspects, in the simulator too, which took the allowance for marked probes for half a minute.
- **That a bound on weighings would be enough.** Each weighing read all of 12,000 losses, so after 48 s a pass took
  a quarter of a second, and real faults queued behind false suspects.
- **That copies should leave in lots that fit a cache.** They come in dozens of sizes, each with a train for each analyzer,
  and the machine carried a million trains a second.

## Not tried

- A thread for sending. It is a third of a prober's time, so it should add about half again to a prober's rate, for more cores.
- Zigzags in runs of two. `larkfield`'s probers spend a quarter of their time writing probes, and a route's walk misses the cache at most hops.
- Summing crossings at the analyzers. Adding them takes each active localizer up to a quarter of a core.

## Afterwards

Background raised about 100 suspicions a second at Larkfield, which took nearly all of the marked probes. With
`QUIET_S_PER_SWITCH` raised from (0.08, 2) to (8, 8), `larkfield` went from 294 to 299 of 300 in time, and its p99 from 10.8 s to
7.2 s. Other changes came with it, and a run that shared its cores gave 297 and 9.2 s. The first method's p99 was 1.8 s.
Shedding ordered probes when the pace is under 30% did not cure the audit on 8 cores ([audit.md](audit.md)).

## Cores against fleet size, with an earlier localizer

Each point is one drill, when `max_gbit` was 7; [cost.csv](../docs/cost.csv) has the figures. Today's cost is higher: see [sizing](../docs/sizing.md).

![Cores against fleet size](../docs/pictures/cost.png)
