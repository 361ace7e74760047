# Drills on separate machines

Virtual machines (AMD EPYC) joined by tunnels that use the machines' own cores. Their speed differs by up to 2x.
Probes and copies were UDP trains. Verdicts are those of a second, independent checker; on the earlier runs
`hopsight verdict` was run too, and agreed. [docs/drills.md](../docs/drills.md) has the commands.

## The runner

A link carries some tens of MB/s, and one machine's copies are several hundred. So each *edge* has a prober, an
analyzer and a share of the lab between them. A share has every switch and event, but only its own prober's packets.
This differs from production in one way: copies reach an analyzer by prober, not by switch, so losing an edge never
moves a switch's mirror. The drills on one machine cover that. The shuffle is as in production: all but 1/N of the
records leave the machine.

There is no coordinator. Each machine keeps to a timetable, so a partition cannot hold up the drill itself, a store
that lost power needs only the same command again, and no port takes commands. The price is a fixed start: with 480,000
NICs, 44 s was not enough to get ready, and that run was lost. The clients ran on the API machine, so its clock was not
skewed. Only stores lost power or were destroyed, since an edge holds its share of the ground truth.

## Failures

Eight machines: four edges, three stores, one with both APIs. 800 racks, 270 s, a new 0.1% fault every 2.4 s, four
surges, one probe in 499 recorded (`fleet scenario 4 --pods-each 4 --duration 270 --faults-each 25 --fault-lasts 30`).

| what was done, and at which second | run 1 | run 2 |
| --- | --- | --- |
| a fourth edge joins, unknown to the others | 10 | 10 |
| two edges' clocks jump by +5 s and -5 s, for good | 27 | 39 |
| power loss on one store, back in 5 s | 42 | 54 |
| power loss on all three, back in 3.6 s | 72 | 84 |
| a store's clock jumps by 5 s | 97 | 109 |
| one-way partition of a store, 12 s | 107, unheard | 119, deaf |
| one-way partition of an edge, 12 s | 134, unheard; 161, deaf | 146, unheard |
| the leading edge cannot send to the stores, 14 s | | 173 |
| a store's machine is destroyed, and a new one starts | 187 to 242 | 200 to 257 |
| the fourth edge is removed | 245 | 245 |

| the record | run 1 | run 2 |
| --- | --- | --- |
| every promise | held | held |
| probes sent; of those, recorded | 719 M; 1,440,739 | 633 M; 1,267,601 |
| outcomes missing, repeated, lost or changed | 0 | 0 |
| outcomes that the wire contradicts, all within the allowance for lost copies and late replies | 33 | 34 |
| slowest outcome, with a quorum; around the loss of all stores | 7.1 s; 14.1 s | 7.2 s; 13.5 s |
| faults alerted; false alerts | 100 of 100; 0 | 100 of 100; 0 |
| time to alert: p50; worst | 0.72 s; 10.18 s | 0.81 s; 10.26 s |
| alert events; acknowledgements; lost or out of order | 292; 100; 0 | 292; 100; 0 |

In both runs, the only two alerts slower than 6.5 s were for faults that began with all stores down or just back, where
the deadline starts afresh. A lost edge leaves its last two seconds of probes as `insufficient_evidence`.

**Run 2 passed, and still showed a hole.** While the leading edge reached its peers but not the stores, they counted it
live. Nobody took over its racks, and nobody published coverage: probing fell from 2.3 to 1.7 M/s, and 856 of 884 switches
read as not healthy until the link came back. No drill on one machine shows this, since a `cut` takes everything away.

| option | |
| --- | --- |
| a node that loses the ledger falls silent | not tried: when all stores fail, every node would, and reports in flight would be lost |
| it says so in each letter, and peers pass it over only while their own calls succeed | kept: `LedgerContact` in `mailbox.py` |

With that, the same cut for 30 s left probing at 2.4 to 3.0 M/s. For one reading 202 switches, about that edge's share,
were not healthy, and from 5 s on only 2. No alert during the cut took over 6.5 s. All stores lost power later in
that run, and every promise held.

## From 2 to 16 analyzers

**16 analyzers each held 4.8 million copies a second, in three runs of three. Two held 3.9 M in three of three, 4.7 M in
four of five, and never more than 5.5 M.** So an analyzer at 16 holds about as much as one at 2, and 86% of the best single
run at 2. The target was 80%.

Each edge has 7 cores and brings 500 racks, 8 faults and a surge (`fleet scenario N --hosts-per-tor H --duration 60
--faults-each 8`), which is 2.7 to 2.9 M probes a second. The servers in a rack set the copies. At second 35 the prober,
analyzer and localizer of the first edge, which is in charge, are killed for good. Copies are counted before that. One
probe in 1,999 is recorded, or in 499 in six runs with 2 edges. Each run of a row has its own seed. Runs marked *
were at `a2ea6f6`, and the rest at `4e79bdf` with the lab's fix below. Smaller fleets shared their stores' and APIs' machines.

| edges | servers a rack | M copies/s for each analyzer | runs with every promise held | time to alert: p50; worst of each run |
| --- | --- | --- | --- | --- |
| 2 | 60, 120, 160 | 1.32\*, 2.42\*, 3.26\* | 3 of 3 | 0.4 s; 1.0, 0.8, 1.7 s |
| 2 | 200 | 4.00\*, 3.92, 3.90 | 3 of 3 | 0.5 to 0.6 s; 1.5, 1.6, 1.6 s |
| 2 | 240 | 4.80\*, 4.79\*, 4.76\*, 4.60, 4.68 | **4 of 5** | 0.5 to 0.8 s; 1.6, 1.9, **14.1**, 1.4, 1.3 s |
| 2 | 260 | 5.07\*, 5.20\* | 2 of 2 | 0.5 to 0.6 s; 4.7, 3.2 s |
| 2 | 280 | 5.48\*, 5.48\*, 5.53\* | **2 of 3** | 0.6 to 0.9 s; 7.3, **12.6**, 3.9 s |
| 2 | 320 | 5.71\* | **0 of 1** | 0.7 s; **two of 16 never** |
| 4 | 200 | 4.15, 3.98, 3.88 | 3 of 3 | 0.5 to 0.6 s; 1.7, 1.3, 0.9 s |
| 8 | 200 | 4.18, 4.05, 4.12 | 3 of 3 | 0.6 to 0.8 s; 3.3, 2.1, 1.7 s |
| 16 | 240 | 4.74, 4.82, 4.79 | 3 of 3 | 0.8 to 0.9 s; 2.8, 3.3, 2.6 s |
| 16 | 280 | 5.12, of 5.8 sent | 1 of 1 | 1.2 s; 4.9 s |

No run had a false alert, or a sampled outcome missing, repeated or late. The lost edge's last two seconds of probes end as
`insufficient_evidence`. At 16 and 240, the fleet has 1.9 million NICs and takes 76 M copies a second.

Three more runs with 16 edges gave no verdict. In two, an edge was not ready at second 0, after 60 s for a million NICs and
112 s for 1.9 million; later runs were given 140 s or more. The third, at 4.26 M\*, alerted all 128 faults within 6.3 s, but its second reading was cut short, and
the lab began two faults over a second late: it indexed its hosts at the first surge. It now does so at the start.

### What gives way

**The analyzer's one thread, not the network.** The comparison is kind to 16 in one way: a lost edge adds a fifteenth to
each survivor, and at 2 it doubles the load. Every failure at 2 was a fault that began after the kill. The survivor took 5.4
to 7.3 M copies a second, and its capture overflowed. **That is a hole: the late switches still read as healthy.** Overflow
is counted, but coverage did not fall with it then, and nothing sheds the census.

At 16 and 4.8 M, analyzers used 0.7 to 1.05 cores, most of them over 0.85, against 0.5 to 0.9 at 2. Captures overflowed, and the slowest
took in 4.2 M where the quickest took 5.3. Owners are drawn batch by batch, so one analyzer joined 6.2 M records a second
while another joined 3.7 M. Evening that out is the next step. The localizer in charge used 0.4 to 0.65 of a core.
With 280 servers a rack, nearly every analyzer was full and the localizer took up to 0.9 of a core. The captures lost about 15%
of the copies, where at 240 they had lost about 5%. Every promise still held, but we count that as past the ceiling, and went no higher.

**Where the network was the limit.** Nowhere by bandwidth, that we could see. I expected it to be, since one link had carried only 42
to 91 MB/s. But that is for each link, and an edge has fifteen: it sent up to 114 MB/s and received up to 131. It costs
cores. The tunnel's process took 0.3 to 0.4 of a core at 16, and 0.1 to 0.2 at 2. At 4.8 M the lab took 1.8 to 2.7, and an edge had at least
one of its 7 idle. No store sent over 2 MB/s. The shuffle is 20 bytes a copy, so 0.8 Gbit/s for a full analyzer.

The loss here is a kill, which closes connections at once. An edge that falls silent was tried only in the earlier runs.

## The earlier runs from 2 to 16

These were at headroom 2, on smaller edges and older code, one run a row.
Each edge has 4 cores and brings 500 racks of 60 servers, 10 faults and a surge (`fleet scenario N --hosts-per-tor 60`).
At second 45 of 75, the first edge, whose localizer is in charge, is killed for good. Copies are counted before that.

| edges | copies/s for each analyzer | cores, analyzer and localizer | MB/s out of an edge | alerted | p50, worst | promises |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 1.51 M | 0.39 | 9 | 20 of 20 | 0.75, 2.90 s | held |
| 4 | 1.60 M | 0.46 | 25 | 40 of 40 | 0.73, 1.80 s | held |
| 8 | 1.66 M | 0.52 | 30 | 80 of 80 | 0.72, 3.29 s | held |
| 16 | 1.72 M | 0.62 | 36 | 160 of 160 | 2.01, 6.55 s | held |
| 16, profiled | 1.64 M | 0.61 | 35 | 160 of 160 | 1.97, 7.40 s | held |
| 16, after the change below | 1.55 M | 0.55 | 31 | 160 of 160 | 1.24, 4.60 s | held |
| 16, with `LedgerContact` too | 1.59 M | 0.51 | 32 | 160 of 160 | 1.22, 4.13 s | held |
| 16, the same, but the edge is cut off in silence from second 36 | 1.65 M (whole run) | 0.54 | 33 | 160 of 160 | 1.44, 4.37 s | **one false alert** |
| 2, with 120 servers a rack | 2.51 M | 0.68 | 15 | 20 of 20 | 0.77, 4.12 s | held |
| 16, with 120 servers a rack | 2.56 M (whole run) | 0.72 | 51 | 160 of 160 | 1.80, 6.69 s | **9% of quiet switches partial**; 5% is allowed |

Cores and MB/s are means over the surviving edges and the whole run; with 2 edges, the survivor has no peer for 30 s.
No run had a missing or late outcome. The code changed between rows, mostly in how many marked bursts
it sends, so differences of 10% mean little.

At the same load for each edge, an analyzer at 16 held 103 to 114% of what one held at 2. That is not each size's
ceiling. Two edges also held 2.5 M copies a second each. Sixteen took in as many, with every outcome and alert in time,
but did not keep coverage, so 80% of the ceiling at 2 was not shown. A copy cost the surviving edges 1.3 to 1.9 times
as much analyzer and localizer CPU at 16 as at 2, where half of the records stay at home.

**Where the network was the limit.** It was never full: at 16 edges an edge sent up to 59 MB/s and received up to 64.
But it takes cores. In the last row, an edge was 3.2 of 4 cores busy: 1.4 the lab, 1.1 the system, and 0.7 the rest,
which includes the tunnel. With 2 edges the rest was 0.3. The lab fell up to 1.4 s behind, and probers shed scouts
and leads and said so, which is the 9%. The ledger's leader sent at most 1.5 MB/s.

**The localizer was the first limit in the system.** I expected the shuffle. But at 16 edges, the localizer in charge
used a whole core, and stalled for long enough to lose sight of its peers: 51 of 75 status readings lacked analyzers,
and twice the whole fabric read as unobserved. 63% of its time was in `Crossings.exposure`, which walked a border's
share of the ring once for each of about 100 theories. One walk for all of a switch's theories took 4.2 ms in place of
17.0 ms on made-up rows. The worst time to alert fell as in the table, and 11 readings lacked analyzers. With up to 43
faults at once on these machines it is still a full core, half of it in that walk, and one later run still showed
6,144 switches as not healthy for a moment. It is one process for the fleet, so
give it a fast core; running totals for the busiest switches would be the next step.

**One false alert, in six runs with 16 edges.** It came at second 30.1, before the edge was cut off.
`leaf-104-0` dropped 0.1% at egress from 7.6 to 22.6 s. The alert named `tor-104-13`, below it, as eating its copies.
Its evidence was real drops from bursts sent at 21.6 s, last seen at that leaf, and it held the leaf to fit 10^12 times
worse. My guess, untested: a localizer that is behind weighs such a clue after the fault has ended, and the leaf's
clean crossings since then count against the leaf, while the ToR, which no later burst crossed, has none.
The leaf's own alert had been open since 8.7 s, so the clue should also have been put down to that known fault, and was
not. Coverage flickered between 15 and 25 s, as it does when the localizer stalls. The blame has changed much since, and the later runs
raised none, but this record was never replayed against it.

Since those runs, every switch is `partial` while a capture is swamped. That was [measured on one machine](healthy.md#a-swamped-capture),
and has not been run on separate ones.
