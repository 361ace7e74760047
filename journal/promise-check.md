# The promises, checked from outside

At `16b72cd`, none of 151 alerts was false, and nothing that a disk had kept was seen to be lost or changed. 43 promises held, five are broken, and two were not checked. The three large runs were starved of CPU.

- Two of 143 faults were alerted late, beside a stuttering analyzer (P5, P19; [O5](bugs/O5.md)).
- Too few switches read healthy in the starved runs (P28). Whether idle cores would mend that is not known.
- Three alerts took 65 to 68 s to resolve, across two stops of probing (P21), and the probe budget was passed for a second (P41; [N318](bugs/N318.md)).

[N332](bugs/N332.md), [N333](bugs/N333.md) and [N334](bugs/N334.md) did not come again, though `together` had the seed that showed the first two.

## What was run

`python -m audit RUN --seed SEED`, once each, by someone who wrote none of the system. [promises.md](../docs/promises.md) describes the runs, and
[promise-list.md](../docs/promise-list.md) has the list. Every node was a process of its own. Each run had 10 cores, clients included, shared with other work and mostly over 85% busy.

| run | seed | probes that waited for the lab | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- | --- |
| `together` | 72003 | 46% | 21 of 21 | 8.4 s | 0% | P28 |
| `singles` | 73002 | 54% | 48 of 48 | 7.5 s | 76% | P28 |
| `stutters` | 73003 | 46% | 46 of 48 | 6.3 s | 69% | P5, P19, P28 |
| `restores` | 73004 | 0.0% | 9 of 9 | not checked | capped | P21, P41 |
| `rollbacks` | 73005 | 0.1% | 9 of 9 | not checked | not checked | |
| `changes` | 73006 | 5.6% | 8 of 8 | 7.3 s | 90% | only the drill's own checks: 16% of undisturbed switches not healthy, 3 s without `/coverage`, and `probe_load` |

Only `rollbacks` passed the audit, and only `singles` the drill's own verdict, which knows nothing of the losses, the new topology and the full ledger of the last three runs.
In `together` the drill also calls 3,255 outcomes late, by up to 12.4 s. All were sent just before a store was killed as another came back empty. The stores then had no quorum, which only the audit counts as an outage.

## The last check

| promise | | counts |
| --- | --- | --- |
| P1 failures cost no right answer | held | 139 failures of nodes |
| P2, P3 old and empty disks; nothing confirmed is lost | held | 2.0 million sampled outcomes and 368 alert events read again; 2.7 million and 42 stood through 4 meant losses |
| P4 recovers by itself | held | no crash; ready 24 times, within 7.0 s |
| P5, P19 alerted in 10 s | **broken** | 141 of 143. Two took 14.2 and 17.2 s while an analyzer stuttered and its copies overflowed (O5) |
| P6 one outcome | held | 431 million without overlap; 3.0 million probes from the wire |
| P7 within 10 s | held | 1.8 million probes, within 8.4 s of their sending or of an outage's end |
| P8, P10 outcomes never change; cursors | held | 7 readers in each of 4 runs |
| P9 true outcomes | held | 0 of 1,229,038 dropped probes `answered`; 0 of 1,743,418 answered blamed, 2.0% undecided; 38 of 728,481 timeouts on the wrong side |
| P11 lookups; P12 `query`; P13 holes | held | 3,467 lookups, and 532 of alerts' probes; 104,925 sampled outcomes; 1 spoilt file |
| P14, P16, P17, P20 no false or stale alert | held | 151 alerts, beside 28 troubles of hosts. The README's known false pages were not in the load |
| P15 true evidence | held | 530 of 530 probes |
| P18 details; P49 a page stands | held | 119 alerts; 124 faults. In `rollbacks` one lost page fired again as a warning for 0.3 s |
| P48 intervals | held | 114 of 122 on firing, and 106 of 113 once settled |
| P21 one alert, resolved in 60 s | **broken** | the audit's check held: 131 faults; 84 resolved, within 41 s. It skips `restores`, where three took 65 to 68 s, 17 s of them without probes (a new topology, a full ledger) |
| P22, P23, P24 order, acknowledgements, lists | held | 368 events; 266 racing requests; 602 lists |
| P25, P26, P27, P47 never wrongly healthy | held | 3,125 readings; 52 in outages |
| P28 sound switches healthy | **broken** | medians of 0, 69, 76 and 90%. Mostly `mirror_lossy`, which every switch reads while any one capture overflows or lags; then `too_few_probes`, with probers at half their pace. After a gap, the first in 3.2 to 4.1 s and half by 6.0 s |
| P29 notices | held | 9 of loss or silence, and 6 of routine work |
| P30 status | held | 17 failures of probers and analyzers, 1 prober without its fabric; 110 runs of `status` |
| P31 blindness and lost writes page | held | 3 pages for blindness, each on time, and none without an outage; both runs with losses paged |
| P32 maintenance | held | 4 faults, each alerted within 2 s of its end |
| P33 a change of maintenance stands | held | 0 wrong of 5,186 readings; 57 plain requests were refused as late |
| P34 webhooks; P35 Alertmanager | held | 792 events; 148 pages within 0.9 s. No receiver was like that of [N519](bugs/N519.md) |
| P36 readers delay no alert | held | 600 readers; 12 events, within 0.3 s. A hung S3 was not tried |
| P37, P50 restores and lost writes | held | 2 of each; 8 lasting faults alerted again within 4.3 s; no ID twice in 3.0 million probes |
| P38 one damaged disk; P39 full ledger; P40 new topology | held | 2 each. Probing resumed in 1.3 s, and the new topology showed in 15.1 s |
| P41 caps | **broken** | 171 of 150 for the fleet in the worst second (N318); at most 478 of 500 for a NIC |
| P42 status codes and bad input | held | 360 wrong requests; 8 commands. `check` was not tried |
| P44 tokens; P45 strangers | held | 150 requests; 19 ports; junk packets. Changed or replayed mail, and forged packets, were not tried |
| P43 demo, tests and deploy steps; P46 full size | not checked | |

### The rules

A tester found rules that were weaker than their promises, and a second reader judged them. Now every listed probe must be true (P15); there is no grace for P25 or P26; the budget holds in any one second (P41);
`HopsightBlind` comes between 12 and 13 s (P31); Alertmanager has an alert in 2 s and keeps it (P35); racing acknowledgements get one answer (P23); a notice needs a cause in the last 20 s (P29); a new topology may blind for a start
and 5 s (P5); nothing may be lost just after a meant loss (P3); small runs' intervals are checked (P48); and alerts' probes are looked up (P11).

Still weaker than the words: Prometheus's rules are not run, `hosts_overloaded` is not checked, `ambiguous_loss` needs only some recent fault, and no store fails in the middle of another's copy.
A drill cannot cut an analyzer's control network alone, or the path between two nodes.

## Earlier checks

| commit | runs | what broke |
| --- | --- | --- |
| `73a5a24` | a tester's six, `together` twice, on 8 starved cores (in all but `restores`, 45 to 67% of probes waited), with scripts for single cases | 31 held and 3 were not checked. 8 broke: P1, P29, P31, P34, P35, P41, P42, P50. 8 more broke only when starved: P4, P5, P7, P19, P21, P28, P36, P40. None of 150 alerts was false. From it came [N518](bugs/N518.md) to [N525](bugs/N525.md) |
| `45ee3fd` | the six, on 13 cores with room, and six more around that commit | 9 promises. The cluster did not come back after 17 s without a quorum (P4, P6, P7, P19; N333); O5 (P5); N334 (P1, P29); N332 (P31); N318 (P41). 135 of 143 faults were in time, none of 145 alerts was false, and medians were 90 to 96% healthy. The six more showed [N317](bugs/N317.md) and [N330](bugs/N330.md) |
| `d24d86c` | a tester's four, on 75 switches and 8 busy cores, with scripts for single cases. Four more before them were too starved to count for time | 15 promises, and two more in the letter: P1, P4, P5, P7, P10, P11, P19, P21, P29, P31, P33, P36, P37, P40, P41; P25, P26. 87 of 99 faults were in time, and none of 94 alerts was false. From it came N281, N282, N305 to N310, N317 and N318. One alert took 61.5 s to resolve, which has not come again |
| `76726c8` | the four main runs, and two more | 118 of 126 faults in time (O5, [N94](bugs/N94.md)); false notices ([N95](bugs/N95.md)); a link's direction ([N96](bugs/N96.md)); blindness ([N97](bugs/N97.md)). None of 125 alerts was false. Four wrong readings of maintenance were put down to the audit's client, which was mended; its rule for an outage gained the case of an empty store that returns as a second fails |
| `a73515b` to `951dde3` | eight, nearly all short of CPU | a cursor that skipped outcomes (S14); [N90](bugs/N90.md) to [N93](bugs/N93.md). When starved, up to 21 of 48 faults were late or missed, and outcomes up to 60 s late. No false alert, and nothing lost |

**A second reading of the audit's new rules** found no earlier rule weakened. It found that the audit ignored the drill's own verdict for any run with a change of topology,
which was too wide; that is undone, so `changes` fails until the drill's checks know of those two gaps.
