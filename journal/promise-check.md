# The promises, checked from outside

In five runs, at `aa4ecb1` to `7faba5f`, none of 142 alerts was false, and nothing that a disk had kept was seen to be lost or changed. Of the 50 promises, 43 held, five are broken, and two were not checked.
P29 and P34 held in these runs, but the cases that broke them at `d36042b` were not run again.

- One of 135 faults was alerted late, beside a stuttering analyzer, on cores with room (P5, P19; [O5](bugs/O5.md)).
- In one run 14% of the undisturbed switches did not read healthy (see [L16](bugs/L16.md)). In another, six read healthy 2.7 s after a gap, where none should before 3 s (P28; [N546](bugs/N546.md)).
- The probe budget was passed for a second (P41; [N318](bugs/N318.md)).

## What was run

`python -m audit RUN --seed SEED`, once each, by someone who wrote none of the system. [promises.md](../docs/promises.md) describes the runs, and
[promise-list.md](../docs/promise-list.md) has the list. Every node was a process of its own. Each run had a network namespace and 13 cores, clients included, which were on average at most 68% busy.
`singles` and `together` were still a little short of CPU. There was no time for `changes`.

| run | commit | seed | probes that waited for the lab | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `singles` | `aa4ecb1` | 75001 | 10.6% | 48 of 48 | 7.5 s | 91% | only the drill's own check: 3 s without `/coverage`, with an analyzer killed; not traced |
| `rollbacks` | `bc7625b` | 75002 | 0.4% | 9 of 9 | not checked | not checked | P35 |
| `stutters` | `e06c770` | 75003 | 0.5% | 47 of 48 | 6.3 s | 93% | P5, P19, P28 |
| `together` | `7faba5f` | 75004 | 6.3% | 21 of 21 | 9.5 s | 92% | P28, by the drill's own check |
| `restores` | `7faba5f` | 75005 | 0.0% | 9 of 9 | not checked | capped | P41; and the drill's own `probe_load`, and 4 s without `/coverage` |

Only `rollbacks` passed the audit. No run passed the drill's own verdict, which knows nothing of the meant losses in `rollbacks` and `restores`.
In `together` the drill also calls 3,545 outcomes late, by up to 12.0 s. They were sent just before a store was killed as another came back empty. The stores then had no quorum, which only the audit counts as an outage.

## The last check

What is marked *earlier* rests only on the check at `d36042b`.

| promise | | counts |
| --- | --- | --- |
| P1 failures cost no right answer | held | 113 failures of nodes |
| P2, P3 old and empty disks; nothing confirmed is lost | held | 2.2 million sampled outcomes and 359 alert events read again; 2.7 million and 42 stood through 4 meant losses |
| P4 recovers by itself | held | no crash; ready 19 times, within 5.8 s |
| P5, P19 alerted in 10 s | **broken** | 134 of 135. One took 14.0 s while an analyzer stuttered and its copies overflowed (O5) |
| P6 one outcome | held | 490 million without overlap; 2.6 million probes from the wire |
| P7 within 10 s | held | 2.0 million probes, within 9.5 s of their sending or of an outage's end |
| P8, P10 outcomes never change; cursors | held | 7 readers in each of 3 runs |
| P9 true outcomes | held | 0 of 533,197 dropped probes `answered`; 0 of 2,012,857 answered blamed, 2.1% undecided; 44 of 251,064 timeouts on the wrong side |
| P11 lookups; P12 `query`; P13 holes | held | 2,778 lookups, and 508 of alerts' probes; 104,432 sampled outcomes; 1 spoilt file |
| P14, P16, P17, P20 no false or stale alert | held | 142 alerts, beside 28 troubles of hosts. After the two restores no mended switch paged anew ([N720](bugs/N720.md)). The README's known false pages were not in the load |
| P15 true evidence | held | 498 of 498 probes |
| P18 details; P49 a page stands | held | 110 alerts; 117 faults. In `rollbacks` one lost page fired again as a warning for 0.1 s |
| P48 intervals | held | 103 of 114 on firing, and 98 of 105 once settled |
| P21 one alert, resolved in 60 s | held | 122 faults; 79 resolved, within 58 s. Three more took 63 to 91 s across outages, which start the deadline afresh (P5). In `restores` the slowest took 52 s. [N542](bugs/N542.md) is open, and its drill was not run again |
| P22, P23, P24 order, acknowledgements, lists | held | 359 events; 254 racing requests; 466 lists |
| P25, P26, P27, P47 never wrongly healthy | held | 4,368 readings; 47 in outages |
| P28 sound switches healthy | **broken** | medians of 91, 92 and 93%, but in `together` only 86% of the undisturbed, not 95%. After a gap, the first in 2.7, 3.2 and 4.0 s, and half by 5.8 s |
| P29 notices | held | 8 of loss or silence, and 2 of routine work. *Earlier:* broken by the demo without root ([N543](bugs/N543.md), open) |
| P30 status | held | 17 failures of probers and analyzers; 90 runs of `status`. *Earlier:* 1 prober without its fabric |
| P31 blindness and lost writes page | held | 3 pages for blindness, each on time, and none without an outage; both runs with losses paged. *Earlier:* three of Prometheus's rules. No Alertmanager was slow, as in [N645](bugs/N645.md) |
| P32 maintenance | held | 3 faults, each alerted within 1.7 s of its end |
| P33 a change of maintenance stands | held | 0 wrong of 5,873 readings; 26 plain requests were refused as late |
| P34 webhooks; P35 Alertmanager | P34 held; P35 **broken** | 778 events; 139 pages within 0.6 s, but one alert that was lost and fired again made no second page ([N721](bugs/N721.md)). *Earlier:* P34 was broken by a receiver that drops repeats ([N519](bugs/N519.md), since fixed); none was like it here |
| P36 readers delay no alert | held | 600 readers; 13 events, within 0.2 s. *Earlier:* with S3 hung |
| P37, P50 restores and lost writes | held | 2 of each; 8 lasting faults alerted again within 9.4 s; no ID twice in 3.0 million probes |
| P38 one damaged disk; P39 full ledger; P40 new topology | held | 1 each. Probing resumed in 0.6 s, and the new topology showed in 12.9 s |
| P41 caps | **broken** | 176 of 150 for the fleet in the worst second (N318); at most 480 of 500 for a NIC |
| P42 status codes and bad input | held | 342 wrong requests; 8 commands. *Earlier:* `check` listed every mistake in 21 sets |
| P44 tokens; P45 strangers | held | 150 requests; 19 ports; junk packets. *Earlier:* changed and replayed mail and datagrams |
| P43 demo, tests and deploy steps | not checked | *Earlier:* `make runtime`, `make demo` and the commands beside it ran without root; `make test` and the deploy steps were not run |
| P46 full size | not checked | |

### Promises that the list lacks

The check at `d36042b` found three in the documents. None was checked anew.

- The shipped Prometheus rules fire for their causes, and for nothing else (runbook). Three of them were seen to, once.
- The console says Live, Blind or Stale, and in the last two draws no switch as healthy (console). Not checked.
- The commands and the Python client go to the next api node when one is dead, paused, cut off or refuses the token (security, `--help`). Checked only by the audit's runs of `status` and `trace`.

### The rules

A tester found rules that were weaker than their promises, and a second reader judged them. Now every listed probe must be true (P15); there is no grace for P25 or P26; the budget holds in any one second (P41);
`HopsightBlind` comes between 12 and 13 s (P31); Alertmanager has an alert in 2 s and keeps it (P35); racing acknowledgements get one answer (P23); a notice needs a cause in the last 20 s (P29); a new topology may blind for a start
and 5 s (P5); nothing may be lost just after a meant loss (P3); small runs' intervals are checked (P48); and alerts' probes are looked up (P11).

`rollbacks` passed only by an excuse for one page, which has since been taken out again, so it counts as failed (P35; [N721](bugs/N721.md)).

Still weaker than the words: the audit looks for stale news (P20) only in the feed, and not at the pager; it does not run Prometheus's rules; `hosts_overloaded` is not checked; `ambiguous_loss` needs only some recent fault; and no store fails in the middle of another's copy.
A drill cannot cut an analyzer's control network alone, or the path between two nodes.

## Earlier checks

| commit | runs | what broke |
| --- | --- | --- |
| `d36042b` | a tester's six, `rollbacks` twice, on 8 cores (in the three large runs, 57 to 66% of probes waited), with scripts for single cases | 37 held, one was checked in part and one not at all. 11 broke: P5, P7, P19 and P28 in the starved runs (O5, [N537](bugs/N537.md)); P1 and P21 ([N542](bugs/N542.md)); P20 ([N720](bugs/N720.md)); P29 ([N543](bugs/N543.md)); P34 ([N519](bugs/N519.md)); P35 (N721); P41 (N318). 138 of 143 faults were in time, none of 151 alerts was false, and medians were 0, 0, 0 and 90% healthy |
| `16b72cd` | a tester's six, on 10 shared cores (in the three large runs, 46 to 54% of probes waited) | 43 held and 2 were not checked. 5 broke: P5 and P19 (O5); P21 ([N535](bugs/N535.md)); P28, when starved; P41 (N318). 141 of 143 faults were in time, and none of 151 alerts was false |
| `73a5a24` | a tester's six, `together` twice, on 8 starved cores (in all but `restores`, 45 to 67% of probes waited), with scripts for single cases | 31 held and 3 were not checked. 8 broke: P1, P29, P31, P34, P35, P41, P42, P50. 8 more broke only when starved: P4, P5, P7, P19, P21, P28, P36, P40. None of 150 alerts was false. From it came [N518](bugs/N518.md) to [N525](bugs/N525.md) |
| `45ee3fd` | the six, on 13 cores with room, and six more around that commit | 9 promises. The cluster did not come back after 17 s without a quorum (P4, P6, P7, P19; N333); O5 (P5); N334 (P1, P29); N332 (P31); N318 (P41). 135 of 143 faults were in time, none of 145 alerts was false, and medians were 90 to 96% healthy. The six more showed [N317](bugs/N317.md) and [N330](bugs/N330.md) |
| `d24d86c` | a tester's four, on 75 switches and 8 busy cores, with scripts for single cases. Four more before them were too starved to count for time | 15 promises, and two more in the letter: P1, P4, P5, P7, P10, P11, P19, P21, P29, P31, P33, P36, P37, P40, P41; P25, P26. 87 of 99 faults were in time, and none of 94 alerts was false. From it came N281, N282, N305 to N310, N317 and N318. One alert took 61.5 s to resolve, which has not come again |
| `76726c8` | the four main runs, and two more | 118 of 126 faults in time (O5, [N94](bugs/N94.md)); false notices ([N95](bugs/N95.md)); a link's direction ([N96](bugs/N96.md)); blindness ([N97](bugs/N97.md)). None of 125 alerts was false. Four wrong readings of maintenance were put down to the audit's client, which was mended; its rule for an outage gained the case of an empty store that returns as a second fails |
| `a73515b` to `951dde3` | eight, nearly all short of CPU | a cursor that skipped outcomes (S14); [N90](bugs/N90.md) to [N93](bugs/N93.md). When starved, up to 21 of 48 faults were late or missed, and outcomes up to 60 s late. No false alert, and nothing lost |

**A second reading of the audit's new rules** found no earlier rule weakened. It found that the audit ignored the drill's own verdict for any run with a change of topology,
which was too wide; that is undone, so `changes` fails until the drill's checks know of those two gaps.
