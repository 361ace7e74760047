# One hour's record of clients' requests, at 9ffa64ad

**Method.** The unchanged cluster ran on the fabric and noise of `tenth`, with default settings. The lab injected events and gave the ground truth.
Clients were plain HTTP, with two webhooks and a real Alertmanager. At the end every node was killed, and both feeds were read again.
The checker imports nothing of hopsight. One probe in 1,009 is compared with the wire; the whole feed is checked for repeats.
A deadline starts afresh only after no quorum, all probers, analyzers or api nodes down, a pause, or the part's maintenance, exclusion, limit or shut link.
There were no policers, bundles, tokens, restores or upgrades.

**Breaches.**
- P29: 3 false `hosts_silent` notices (HOUR1). P4: `/query`'s worker crashes without a quorum (HOUR2). P91: HOUR3.
- P21: 3 all-clears took 83, 99 and 102 s, with no policer. Not traced; like N966.
- P19: only the case that outcomes.md calls undecidable. All 17 got their notice.
- P73 (the same check also stands under P2 and P69): one label write, sent to a cut-off api node, took effect after a later confirmed one. Seen once; see U9.

**Caveats.** Small side clusters shared the cores for about 5 minutes, and the probers' pace fell to 58% or less. The checker was corrected twice on this record:
no alert is due while the faulty link is shut, and applying an identical topology is no new write. Nobody else has reviewed that.

## 60 minutes at 1,200 switches, on 8 cores, seed 1

| | |
| --- | --- |
| nodes | 3 analyzer, 2 api, 2 prober, 3 store |
| idle cores, in 10 s steps | median 2.5, least 0.4 |
| the lab's own trouble | 0 overflows, 0 out of memory, 0.20% of probes waited over 20 ms, the worst 282 ms |
| probers' pace away from failures; copies overflowed | median 100%; 208,693 |
| driver errors | 1 |
| faults | 17 blackhole, 34 corruption, 811 loss, 33 switch_down |
| sound events | 19 congestion, 17 garbage, 36 host_down, 88 host_stall, 379 link_down, 17 mirror_loss, 37 mirror_off |
| node failures | 7 analyzer cut, 18 analyzer kill, 14 analyzer pause, 13 analyzer stutter, 10 api cut, 18 api kill, 10 api pause, 7 api stutter, 10 prober cut, 18 prober kill, 6 prober pause, 11 prober stutter, 11 store cut, 27 store kill, 9 store pause, 11 store stutter |
| disks swapped | 4 analyzer empty, 4 analyzer old, 5 api empty, 4 api old, 5 prober empty, 4 prober old, 9 store empty, 9 store old |
| outages | 2 of the quorum, 3 of all probers or analyzers, 2 of both api nodes, 3 pauses of probing |
| confirmed writes | 2,785 labels, 3,173 maintenance, 120 probing, 481 topology |
| alert events | 684 acknowledged, 857 firing, 857 resolved, 9 updated |
| recorded requests, by status (0: no answer) | 0: 1,595, 200: 45,815, 204: 2,442, 400: 244, 404: 369, 409: 405, 410: 244, 503: 118 |
| answers | 1,306 between clear, 69 between hosts, 741 between maybe, 941 between network, 17 between port, 1,367 between unknown, 75 drain-check safe, 363 drain-check unknown, 328 drain-check unsafe, 42 verify of a bad link failed, 23 verify of a good link passed, 6 verify of a good link unknown |
| seconds from fault to critical alert, outside outages | p50 0.98, p99 3.15, worst 4.05 |
| the same to a warning, for 0.01% | none |
| seconds from alert to page | p50 0.14, p99 5.19, worst 20.82 |
| intervals that hold the true loss | 721 of 728 |
| ToRs that ate replies with their copies | 17, of which 17 got `last_hop_loss` in time, and 0 late |
| share of switches healthy | median 0.977, 1st percentile 0.561 |
| seconds from event to webhook steady | p50 0.10, p99 5.94, worst 20.86 |
| seconds from event to webhook flaky | p50 0.11, p99 37.34, worst 41.04 |
| outcomes in the whole feed | 13,406,514,562 answered, 41,134,368 host_timeout, 4,811,003 network_timeout, 496,321,759 insufficient_evidence |
| probes and copies on the wire | 13,324,689,456 and 7,454,294,087 |
| seconds from probe to outcome at a client, outside outages | p50 2.43, p99 4.67, worst 5.99 |
| probes truly answered, by outcome | 12,913,157 answered, 0 host_timeout, 0 network_timeout, 196,532 insufficient_evidence |
| timeouts that blame the wrong side | 101 of 44,359 |

### Memory and disk

MB, the median in each sixth of the run. An analyzer includes its localizers. Number 0 of each role but the stores is not killed in the first 85% of the run.

| | to 10 min | to 20 min | to 30 min | to 40 min | to 50 min | to 60 min | peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory, store-0 | 168 | 168 | 172 | 184 | 179 | 196 | 226 |
| memory, store-1 | 163 | 179 | 185 | 186 | 199 | 191 | 216 |
| memory, store-2 | 169 | 175 | 175 | 170 | 186 | 200 | 221 |
| memory, api-0 | 642 | 737 | 788 | 848 | 942 | 980 | 1168 |
| memory, api-1 | 569 | 589 | 624 | 679 | 622 | 620 | 732 |
| memory, analyzer-0 | 1306 | 1451 | 1502 | 1669 | 1686 | 1698 | 1764 |
| memory, analyzer-1 | 1462 | 1528 | 1585 | 1057 | 1121 | 1077 | 1802 |
| memory, analyzer-2 | 1069 | 1003 | 1248 | 1028 | 1003 | 1366 | 1662 |
| memory, prober-0 | 599 | 626 | 652 | 710 | 716 | 503 | 737 |
| memory, prober-1 | 470 | 565 | 622 | 504 | 543 | 610 | 645 |
| memory, lab | 290 | 301 | 301 | 301 | 301 | 297 | 302 |
| disk, store-0 | 133 | 134 | 138 | 201 | 142 | 209 | 270 |
| disk, store-1 | 133 | 194 | 199 | 202 | 202 | 148 | 270 |
| disk, store-2 | 133 | 134 | 138 | 140 | 142 | 209 | 270 |
| disk, api-0 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, api-1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, analyzer-0 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, analyzer-1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, analyzer-2 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, prober-0 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, prober-1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, .topologies | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| disk, archive | 29 | 78 | 137 | 188 | 247 | 310 | 347 |
| disk, logs | 1 | 1 | 1 | 1 | 1 | 2 | 2 |
| open files, store-0 | 59 | 59 | 59 | 61 | 58 | 60 | 67 |
| open files, api-0 | 36 | 36 | 36 | 36 | 36 | 36 | 50 |
| open files, analyzer-0 | 82 | 82 | 82 | 83 | 84 | 84 | 99 |
| open files, prober-0 | 46 | 47 | 46 | 46 | 46 | 46 | 62 |

### Promises

`held` is said only of what the listed checks cover.

| promise | result | checks: failed / made |
| --- | --- | --- |
| P1 | held | every reader gets the same alert events in the same order: 0 / 2,407; each firing or update names a faulty switch (congestion may warn): 0 / 866; /alerts has all that any client had 1 s before: 0 / 3,384; a verification's verdict stays, at both nodes: 0 / 137; pinned readers get what the hopping partitions get: 0 / 27,391,748 |
| P2 | **broken** | each alert event reads the same after every node was killed: 0 / 2,407; no reader is told of a hole or of lost writes: 0 / 8; a read of /labels gives the last confirmed write, or a later one: **4 / 6,740**; a read of /maintenance gives the last confirmed write, or a later one: 0 / 6,757; a read of /probing gives the last confirmed write, or a later one: 0 / 3,402; a read of /topology gives the last confirmed write, or a later one: 0 / 3,354; each outcome is the same after every node was killed: 0 / 13,695,874 |
| P3 | held | each alert event reads the same after every node was killed: 0 / 2,407; no reader is told of a hole or of lost writes: 0 / 8; a confirmed acknowledgement is in the feed, for the alert and page that were seen: 0 / 1,334; a read of /maintenance gives the last confirmed write, or a later one: 0 / 6,757; each outcome is the same after every node was killed: 0 / 13,695,874 |
| P4 | **broken** | ready and readable after every node was killed: 0 / 3; no process ends unasked: 0 / 13; no traceback in a log: **2 / 13** |
| P5 | held | a fault of 0.1% or more is critical at a client in 10 s: 0 / 708; not blind for one failed node or an apply: 0 / 5,598; an outcome reaches a client in 10 s: 0 / 13,205,825 |
| P6 | held | no reader gets an outcome twice: 0 / 55,279,416; no two ranges of the whole feed overlap: 0 / 23,899; no probe ID is on the wire twice: 0 / 24,843,500; every sampled probe on the wire has an outcome: 0 / 13,205,825 |
| P7 | held | an outcome reaches a client in 10 s: 0 / 13,205,825 |
| P8 | held | pinned readers get what the hopping partitions get: 0 / 27,391,748; each outcome is the same after every node was killed: 0 / 13,695,874 |
| P9 | held | no dropped probe is `answered`: 0 / 18,128; the shares of untrue and undecided outcomes are within their limits: 0 / 4 |
| P10 | held | no reader is told of a hole or of lost writes: 0 / 8; a wrong request gets its status code: 0 / 976; no reader gets an outcome twice: 0 / 55,279,416; pinned readers get what the hopping partitions get: 0 / 27,391,748; no two ranges of the whole feed overlap: 0 / 23,899; and is in a range of the whole feed: 0 / 13,205,825 |
| P11 | held | an alert's probe can be looked up at once: 0 / 866; /probes/ID agrees with the feed: 0 / 1,645 |
| P12 | held | `query` counts each alert once: 0 / 16 |
| P14 | held | each firing or update names a faulty switch (congestion may warn): 0 / 866; mirror trouble raises no alert: 0 / 54 |
| P15 | held | a firing lists more than one probe: 0 / 857; a listed probe was harmed at the named part, on that leg: 0 / 3,703 |
| P16 | held | mirror trouble raises no alert: 0 / 54; a firing lists more than one probe: 0 / 857 |
| P17 | held | stalled or dead hosts raise no alert: 0 / 124 |
| P18 | held | kind, direction, link and chip are the fault's after 10 s: 0 / 839; the rate is within a factor of 4 after 10 s: 0 / 839; 0.01% loss is never critical: 0 / 2 |
| P19 | **broken** | a fault of 0.1% or more is critical at a client in 10 s: 0 / 708; the same for a ToR that eats replies and their copies at its hosts' ports, which outcomes.md calls undecidable: **17 / 17** |
| P20 | held | no news of a fault that ended over 20 s ago: 0 / 848 |
| P21 | **broken** | a fault is one alert: 0 / 839; no alert resolves before its fault ends: 0 / 839; no alert resolves while its switch is unwatched: 0 / 839; an alert resolves within 60 s of its fault's end: **3 / 839** |
| P22 | held | every reader gets the same alert events in the same order: 0 / 2,407; a switch's events have no gap, repeat or impossible step: 0 / 2,407 |
| P23 | held | each alert event reads the same after every node was killed: 0 / 2,407; a confirmed acknowledgement is in the feed, for the alert and page that were seen: 0 / 1,334; each page is acknowledged at most once: 0 / 857 |
| P24 | held | /alerts is the feed at its cursor, critical first: 0 / 3,384; /alerts has all that any client had 1 s before: 0 / 3,384 |
| P25 | held | a switch in maintenance is not healthy after 3 s: 0 / 2,797; a switch whose mirror is off is not healthy after 10 s: 0 / 1,183; nothing is healthy while stale or blind: 0 / 402 |
| P26 | held | a switch with an open alert is `faulty`: 0 / 6,566; a faulty switch is not healthy once its alert is due: 0 / 36,241 |
| P27 | held | nothing is healthy while stale or blind: 0 / 402; blind 4 s into an outage or pause: 0 / 255 |
| P28 | held | not blind for one failed node or an apply: 0 / 5,598; the median reading is 80% healthy: 0 / 1; half are healthy within 9 s of a gap (+1.5 s for polling): 0 / 8; none is healthy in the 3 s after a gap: 0 / 8 |
| P29 | **broken** | a notice has a cause at its switch in the last 60 s: **3 / 337**; dead or stalled hosts and shut links get their notice in 10 s (+1.5 s for polling): 0 / 251 |
| P30 | held | counters fall only at a restart: 0 / 3,493; `status` is not ready 5 s after a prober or analyzer fails: 0 / 566 |
| P31 | held | blind 4 s into an outage or pause: 0 / 255; `HopsightBlind` pages only in an outage: 0 / 7; no `HopsightLostWrites`: 0 / 1; an outage of 20 s pages `HopsightBlind`: 0 / 5 |
| P32 | held | a lasting fault is alerted after its maintenance: 0 / 64; no new alert in maintenance: 0 / 68; a switch in maintenance is not healthy after 3 s: 0 / 2,797 |
| P33 | held | a read of /maintenance gives the last confirmed write, or a later one: 0 / 6,757 |
| P34 | held | a webhook's message is signed, and a repeat keeps its ID: 0 / 5,927; a webhook gets each switch's events in order: 0 / 4,814; a webhook gets every event: 0 / 4,796 |
| P35 | held | Alertmanager pages within 5 s of the alert, or of its link's maintenance ending: 0 / 856; each page fires once: 0 / 857; no open alert is resolved at Alertmanager: 0 / 3,640; no alert stays at Alertmanager 10 s after it resolved: 0 / 3,640 |
| P40 | held | no alert resolves before its fault ends: 0 / 839; a read of /topology gives the last confirmed write, or a later one: 0 / 3,354; an applied topology, or a later one, is watched within 30 s: 0 / 481; a sound topology is accepted: 0 / 481 |
| P42 | held | no server error but 503: 0 / 49,637; a wrong request gets its status code: 0 / 976 |
| P47 | held | a healthy switch is `watched`, with a floor of at most 0.1%: 0 / 233 |
| P48 | held | four in five 95% intervals hold the true loss: 0 / 1 |
| P49 | held | no alert goes from critical to warning: 0 / 9 |
| P51 | held | no probe leaves from 2 s into a pause: 0 / 3; no probe goes to an excluded rack after 2 s: 0 / 47; a limited rack's sample fits its limit: 0 / 10 |
| P52 | held | no alert resolves before its fault ends: 0 / 839; no alert resolves while its switch is unwatched: 0 / 839; a lasting fault is alerted once it is probed: 0 / 44; an excluded rack is not healthy after 5 s: 0 / 2,355; `HopsightBlind` pages only in an outage: 0 / 7 |
| P53 | held | an unchanged fault pages once: 0 / 839; each page fires once: 0 / 857 |
| P55 | held | a fault is one alert: 0 / 839; not blind for one failed node or an apply: 0 / 5,598 |
| P57 | held | each alert event reads the same after every node was killed: 0 / 2,407 |
| P61 | held | a probe's own topology is found: 0 / 2,511 |
| P63 | held | a probe's own topology is found: 0 / 2,511 |
| P64 | held | the heartbeat stands: 0 / 3,293 |
| P69 | **broken** | a fault is one alert: 0 / 839; no alert resolves before its fault ends: 0 / 839; not blind for one failed node or an apply: 0 / 5,598; a read of /labels gives the last confirmed write, or a later one: **4 / 6,740**; a read of /maintenance gives the last confirmed write, or a later one: 0 / 6,757; a read of /probing gives the last confirmed write, or a later one: 0 / 3,402; a read of /topology gives the last confirmed write, or a later one: 0 / 3,354; an applied topology, or a later one, is watched within 30 s: 0 / 481 |
| P72 | held | `between` is not `clear` over a due fault, a gap or dead hosts: 0 / 1,266; `between` blames the network only near a fault: 0 / 949 |
| P73 | **broken** | a read of /labels gives the last confirmed write, or a later one: **4 / 6,740**; a label has just its hosts: 0 / 6,740; a page keeps its labels: 0 / 857 |
| P74 | held | a drain that leaves under half, or is unseen, is not `safe`: 0 / 511 |
| P75 | held | of two racing reservations that are unsafe together, at most one passes: 0 / 187 |
| P76 | held | Alertmanager pages within 5 s of the alert, or of its link's maintenance ending: 0 / 856; no page during its link's maintenance: 0 / 15 |
| P77 | held | `mitigated` only while the link is shut (10 s allowed after): 0 / 818 |
| P78 | held | a lossy link never passes, and a mended one never fails: 0 / 71; a verification's verdict stays, at both nodes: 0 / 137 |
| P79 | held | a notice's warning is gone 40 s after the notice: 0 / 4,743 |
| P83 | held | the watched topology has the applied file's switches and NICs: 0 / 3,425; a sound topology is accepted: 0 / 481 |
| P87 | held | `mitigated` only while the link is shut (10 s allowed after): 0 / 818; `between` is not `clear` over a due fault, a gap or dead hosts: 0 / 1,266; a notice's warning is gone 40 s after the notice: 0 / 4,743 |
| P91 | **broken** | 0.01% loss warns in 60 s: **26 / 27** |
| P104 | held | a ToR's `impact` is its own servers: 0 / 605 |
| P105 | held | the timeline has each ToR's alert after every node was killed: 0 / 711 |
| P108 | held | a read of /maintenance gives the last confirmed write, or a later one: 0 / 6,757; a read of /probing gives the last confirmed write, or a later one: 0 / 3,402 |
| P13, P36, P37, P38, P39, P41, P43, P44, P45, P46, P50, P54, P56, P58, P59, P60, P62, P65, P66, P67, P68, P70, P71, P80, P81, P82, P84, P85, P86, P88, P89, P90, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P106, P107, P109, P110, P111, P112 | not checked | 0 |
