# The promises, checked from outside

At `76726c8`, nothing that a disk had kept was lost or changed, and none of 125 alerts was false.
In the four main runs, three promises are broken: alerts are late beside a stuttering analyzer or under a probe budget (P5, P19), and a notice can be false (P29).
P38 broke in an earlier run, and P18, P7 and P31 in two later ones; none of that is mended. P43 and P46 were not checked.

## What was run

`python -m audit RUN --seed SEED`, by someone who wrote none of the system but the two small fixes below. [promises.md](../docs/promises.md) describes the runs,
and [promise-list.md](../docs/promise-list.md) has the list, which gained P47 to P50. Every node was a process of its own, and the clients had three more cores.

| run | seed | cores | faults in time | slowest outcome | median healthy | probes that waited 20 ms for the lab |
| --- | --- | --- | --- | --- | --- | --- |
| `singles` | 9001 | 16 | 48 of 48 | 5.6 s | 92% | 15% |
| `stutters` | 9002 | 16 | 46 of 48 | 5.6 s | 93% | 9% |
| `together` | 9003 | 12 | 21 of 21 | 8.5 s | 95% | 41% |
| `restores` | 9004 | 4 | 3 of 9 | not checked | capped | 0% |

The runs were meant for 8 cores. They got more because 8 had been too few in the first check.

## The last check

| promise | | counts |
| --- | --- | --- |
| P1 failures cost no right answer | held | 92 failures of nodes |
| P2, P3 old and empty disks; nothing confirmed is lost | held | 2.2 million sampled outcomes and 355 alert events read again; see P33 |
| P4 recovers by itself | held | no crash; ready within 9.9 s, 15 times. N93 broke it earlier |
| P5, P19 alerted in 10 s | **broken** | 118 of 126. Two took 13 and 14 s to become `critical` while an analyzer stuttered ([O5](bugs/O5.md)). Under a budget two were late and four never came ([N94](bugs/N94.md)) |
| P6, P8, P10 one durable outcome; cursors | held | 491 million outcomes without overlap; 2.5 million probes from the wire; 7 readers |
| P7 within 10 s | held, but see N97 below | 2.0 million probes |
| P9 true outcomes | held | 0 of 444,277 dropped probes `answered`; 57 of 216,019 switches' drops put on hosts; 9 of 3,207 hosts' silences put on the network |
| P11 lookups; P12 `query`; P13 holes | held | 2,761 lookups; 12,552 sampled outcomes; 1 spoilt file |
| P14, P16, P17, P20 no false or stale alert | held | 125 alerts, beside 28 troubles of hosts |
| P15 true evidence | held | 417 of 417 probes |
| P18 details; P48 intervals; P49 a page stands | held, but P18 **broken** in a later run (N96) | 112 alerts; 88 of 98 intervals on firing; 117 faults |
| P21 one alert, resolved in 60 s | held | 122 faults; 79 resolved, within 33 s |
| P22, P23, P24 order, acknowledgements, lists | held | 355 events; 244 racing requests; 458 lists |
| P25, P26, P27, P47 never wrongly healthy | held | 3,149 readings, 19 of them in outages |
| P28 sound switches healthy | held | but under half were healthy in 17 to 26% of readings. The 95% of the undisturbed is the drill's check, which held |
| P29 notices | **broken** | 7 racks were called silent with nothing done to them ([N95](bugs/N95.md)) |
| P30 status; P31 blindness and lost writes page | held, but see N97 below | 72 runs of `status`; 1 long outage and 1 loss paged |
| P32 maintenance | held | 3 faults, each alerted within 1 s of its end |
| P33 a change of maintenance stands | held, once the audit's client was mended | 4 wrong readings of 2,496 before, and 0 of 2,068 after: see below |
| P34 webhooks; P35 Alertmanager | held | 720 events; 2,224 readings; 123 pages within 0.5 s |
| P36 readers delay no alert | held | 600 readers; 12 events, within 0.2 s |
| P37, P50 restores and lost writes | held | 1 of each; 5 readers that stayed and 2 with old cursors; no ID twice in 2.8 million probes |
| P38 one damaged disk needs no person | **broken** earlier | held in this run, but not in 1 of 5 in all ([N93](bugs/N93.md)) |
| P39 full ledger; P40 new topology | held | 1 each. The new topology took 28 s to show |
| P41 caps | held | at most 480 of 500 for a NIC, and 146 of 150 for the fleet |
| P42 status codes and bad input | held | 286 wrong requests; 8 commands. `check` was not tried |
| P44 tokens; P45 strangers | held | 150 requests; 19 ports; junk packets. Changed or replayed mail, and forged packets, were not tried |
| P43 demo, tests and deploy steps; P46 full size | not checked | a chip that eats its copies was alerted in time |

The drill's own verdict failed `together` for 2,187 late outcomes. A store had come back with an empty disk just as a second one was killed, so there was no quorum. The audit
counts that as an outage, and the drill does not. The audit's rule was added after its first run had reported the same.

## Two more runs, for P33

In `singles` and `together`, maintenance was once each found ended just after its start was confirmed, during a cut of an api node. The audit's client could do that itself: it fetched
`as_of` in the thread that it had given up on, so an old `DELETE` could set out after the next `PUT`. The times fit that, but the requests were not recorded. With the client mended, on the same code:

| run | P33 | what else broke |
| --- | --- | --- |
| `together` again, on 12 cores | 0 wrong of 816 readings | a link's direction ([N96](bugs/N96.md)); N95 on 4 racks; the drill's 1,351 late outcomes, much as above. 21 of 21 faults in time, and no false alert |
| 24 cuts of api nodes, four racks, capped probes, 4 cores | 0 wrong of 1,252 | blindness, late outcomes and a needless page ([N97](bugs/N97.md)); its one fault was never alerted (N94); 71% healthy |

## The first check

Eight runs, between `a73515b` and `951dde3`, nearly all on cores that other work also used. None had a false alert, or lost what a disk had kept.

| run | what broke |
| --- | --- |
| `restores`, before cursors had generations | an old cursor silently skipped outcomes (S14). The run never ended: it gave stores disks from before the restore, and they rightly waited. Its two losses now come in the other order |
| `restores`, starved | blind while the localizer compiled ([N90](bugs/N90.md), fixed); a slow change of topology. The ledger never filled, so its limit was halved. The faults and caps were raised, since few faults were alerted; that was probably N94 |
| `singles`, starved | 21 of 48 faults late or missed; outcomes up to 60 s late; the api nodes could not read the ledger for 100 s. Cause unknown; cuts send all traffic through the lab's relay |
| `together` | N90 again: 4 of 21 late or missed |
| `restores`, starved | seven checks: the restore took 42 s, the second reading did not finish, and three were the audit's mistakes, since mended |
| `stutters`, starved | outcomes late behind a crowd of readers ([N91](bugs/N91.md), fixed); errors of several lines ([N92](bugs/N92.md), fixed); 1 of 48 late; 34% healthy |
| `restores`, with cores to spare | N93, and what followed from its wait |
| `singles`, on 8 cores that were 90% busy | 3 of 48 late, outcomes up to 18 s late, one needless `HopsightBlind`, 26% healthy. On 16 cores none of that came |
