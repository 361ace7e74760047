# The promises, checked from outside

At `45ee3fd`, none of 145 alerts was false, and nothing that a disk had kept was seen to be lost or changed. Nine promises are broken, and two were not checked.

- **The cluster did not come back** after 17 s without a quorum, behind the lab's relay (P4, P6, P7, P19; [N333](bugs/N333.md)).
- Alerts are late beside a stuttering analyzer (P5, P19; [O5](bugs/O5.md)).
- A notice of silent hosts can be false after an outage (P1, P29; [N334](bugs/N334.md)).
- `HopsightBlind` is a second or two off its 12 s (P31; [N332](bugs/N332.md)), and single seconds pass the probe budget (P41; [N318](bugs/N318.md)).

The localizer, the prober and the restore were changed again after that commit, and were not checked again from outside.

## What was run

`python -m audit RUN --seed SEED`, once each, by someone who wrote none of the system. [promises.md](../docs/promises.md) describes the runs, and
[promise-list.md](../docs/promise-list.md) has the list. Every node was a process of its own. Each run had 13 cores, clients included, and at most 0.1% of its probes waited for the lab.

| run | seed | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- |
| `singles` | 72001 | 48 of 48 | 5.5 s | 93% | |
| `stutters` | 72002 | 46 of 48 | 5.3 s | 94% | P5, P19 |
| `together` | 72003 | 15 of 21 | none by the end | 96% | P4, P6, P7, P19, P31 |
| `restores` | 72004 | 9 of 9 | not checked | capped | P41 |
| `rollbacks` | 72005 | 9 of 9 | not checked | not checked | |
| `changes` | 72006 | 8 of 8 | 6.6 s | 90% | the audit's checks held, but the drill's own failed: 18% of its readings of undisturbed switches were not healthy (about 1% outside the change of topology and the full ledger), and `probe_load` |

`together` never got to its second reading, so it counts for nothing under P3, P8, P23, P33 and P34. The drill's own reading, after it had restarted every node, found nothing lost or changed.
The drill's own verdict fails the last three runs: it knows nothing of the losses, the new topology and the full ledger that they bring about on purpose.

## The last check

| promise | | counts |
| --- | --- | --- |
| P1 failures cost no right answer | **broken** | no wrong alert in 139 failures of nodes, but the false notice of P29 |
| P2, P3 old and empty disks; nothing confirmed is lost | held | 2.0 million sampled outcomes and 305 alert events read again; 2.7 million and 41 stood through 4 meant losses |
| P4 recovers by itself | **broken** | no crash; ready within 7.7 s in five runs, and not in 58 s in `together` (N333) |
| P5, P19 alerted in 10 s | **broken** | 135 of 143. Two took 13.0 and 13.4 s while an analyzer stuttered and its copies overflowed (O5). Six never came (N333) |
| P6 one outcome | **broken** | 572 million without overlap; of 4.0 million probes from the wire, 9,515 had none when `together` ended (N333) |
| P7 within 10 s | **broken** | 9,479 of 544,751 late or missing in `together` (N333); none of 1.9 million in the others |
| P8, P10 outcomes never change; cursors | held | 7 readers in each of 3 runs |
| P9 true outcomes | held | 0 of 1,566,913 dropped probes `answered`; 0 of 2,421,591 answered blamed, 1.9% undecided; 66 of 881,662 timeouts on the wrong side |
| P11 lookups; P12 `query`; P13 holes | held | 3,689 lookups, and 492 of alerts' probes; 127,663 sampled outcomes; 1 spoilt file |
| P14, P16, P17, P20 no false or stale alert | held | 145 alerts, beside 28 troubles of hosts. The cases of the README's known false pages were not in the load |
| P15 true evidence | held | 503 of 503 probes |
| P18 details; P49 a page stands | held | 115 alerts; 124 faults |
| P48 intervals | held | 108 of 118 on firing, and 102 of 111 once settled. By themselves two small runs had only 3 in 4 |
| P21 one alert, resolved in 60 s | held | 131 faults; 84 resolved, within 54 s. Three on drained parts stayed open through a new topology |
| P22, P23, P24 order, acknowledgements, lists | held | 349 events; 214 racing requests; 588 lists |
| P25, P26, P27, P47 never wrongly healthy | held | 3,291 readings, with no grace after maintenance or an alert; 54 in outages |
| P28 sound switches healthy | held | the first 3.6 to 3.9 s after a gap, half by 6.2 s. But under half were healthy in 7 to 28% of readings, and no policers were in the load |
| P29 notices | **broken** | none false in the six runs, but 2 in a short one below (N334) |
| P30 status | held | 17 failures of probers and analyzers, 1 prober without its fabric; 109 runs of `status` |
| P31 blindness and lost writes page | **broken** | of 5 pages for blindness, one came after 11.0 s and one after 13.4 s (N332). None without an outage; both losses paged |
| P32 maintenance | held | 4 faults, each alerted within 1.4 s of its end |
| P33 a change of maintenance stands | held | 0 wrong of 4,625 readings; 24 plain requests were refused as late |
| P34 webhooks; P35 Alertmanager | held | 674 events; 144 pages within 0.8 s |
| P36 readers delay no alert | held | 600 readers; 12 events, within 0.1 s. A hung S3 was not tried |
| P37, P50 restores and lost writes | held | 2 of each; 8 lasting faults, four of them of 0.1%, alerted again within 5.4 s; no ID twice in 3.1 million probes |
| P38 one damaged disk; P39 full ledger; P40 new topology | held | 2 each. Probing resumed in 0.6 s, and the new topology showed in 13.5 s |
| P41 caps | **broken** | 171 of 150 for the fleet in the worst second (N318); at most 479 of 500 for a NIC |
| P42 status codes and bad input | held | 340 wrong requests; 8 commands. `check` was not tried |
| P44 tokens; P45 strangers | held | 150 requests; 19 ports; junk packets. Changed or replayed mail, and forged packets, were not tried |
| P43 demo, tests and deploy steps; P46 full size | not checked | |

### Six more runs

| run | what broke |
| --- | --- |
| `changes`, seed 71001, at `c2ec55c` on busy cores | `status` did not name a prober without its fabric; a page after 11.7 s; [N330](bugs/N330.md). Three findings were mistakes of the new run and its rules: it had 30 switches, 7 of them not sound, so 80% could not be healthy (it now has 70); a topology's gap was counted from the file's change; and `trace` had to answer with the archive away |
| `rollbacks`, seed 71002, at `57f1243` | pages after 7.7 and 11.3 s ([N317](bugs/N317.md)). And no new page for an alert that was lost and fired again, since the pager still had the first open; that rule is left as it is |
| the last outage of `together` alone, four times, to find the cause of N333 | nothing in two plain drills. With the audit's clients: N332 twice; and behind the relay N334, and a median of 78% healthy in a run that was half outage |

### The rules

A tester found rules that were weaker than their promises, and a second reader judged them. Now every listed probe must be true (P15); there is no grace for P25 or P26; the budget holds in any one second (P41);
`HopsightBlind` comes between 12 and 13 s (P31); Alertmanager has an alert in 2 s and keeps it (P35); racing acknowledgements get one answer (P23); a notice needs a cause in the last 20 s (P29); a new topology may blind for a start
and 5 s (P5); nothing may be lost just after a meant loss (P3); small runs' intervals are checked (P48); and alerts' probes are looked up (P11).

Still weaker than the words: Prometheus's rules are not run, `hosts_overloaded` is not checked, `ambiguous_loss` needs only some recent fault, and no store fails in the middle of another's copy.
A drill cannot cut an analyzer's control network alone, or the path between two nodes.

## Earlier checks

| commit | runs | what broke |
| --- | --- | --- |
| `d24d86c` | a tester's four, on 75 switches and 8 busy cores, with scripts for single cases. Four more before them were too starved to count for time | 15 promises, and two more in the letter: P1, P4, P5, P7, P10, P11, P19, P21, P29, P31, P33, P36, P37, P40, P41; P25, P26. 87 of 99 faults were in time, and none of 94 alerts was false. From it came N281, N282, N305 to N310, N317 and N318. One alert took 61.5 s to resolve, which has not come again |
| `76726c8` | the four main runs, and two more | 118 of 126 faults in time (O5, [N94](bugs/N94.md)); false notices ([N95](bugs/N95.md)); a link's direction ([N96](bugs/N96.md)); blindness ([N97](bugs/N97.md)). None of 125 alerts was false. Four wrong readings of maintenance were put down to the audit's client, which was mended; its rule for an outage gained the case of an empty store that returns as a second fails |
| `a73515b` to `951dde3` | eight, nearly all short of CPU | a cursor that skipped outcomes (S14); [N90](bugs/N90.md) to [N93](bugs/N93.md). When starved, up to 21 of 48 faults were late or missed, and outcomes up to 60 s late. No false alert, and nothing lost |

**A second reading of the audit's new rules** found no earlier rule weakened. It found that the audit ignored the drill's own verdict for any run with a change of topology,
which was too wide; that is undone, so `changes` fails until the drill's checks know of those two gaps. The excuse for `trace` while the archive is away still accepts any error.
