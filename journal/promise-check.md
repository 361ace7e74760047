# The promises, checked from outside

In these runs, of 1,200 switches or fewer, no sound switch was paged, though one got a warning ([OUT26](bugs/OUT26.md)). No node crashed, and no confirmed outcome, alert or acknowledgement was seen to be lost or changed.
**The repeat on the final code failed,** on a machine that lost most of its CPU halfway through. On a second machine `storeless` broke one check, for late outcomes, and `crowded` seven.
The crowded audit at 1,200 switches still **fails**: one fault in seven is late behind policed mirrors, and far too few switches read healthy ([K12](bugs/K12.md)).
Paging without the stores had five bugs, [GAP2](bugs/GAP2.md) to [GAP6](bugs/GAP6.md), which are mended. [The audit at 12,000 switches](full-size-audit.md) and [a record of one hour](hours-record.md) have their own tables.

## The last check

**The question.** Do the promises of 0.3.0 hold for outside clients while nodes fail? The tester had written none of the system but the fixes below, and added P115 to P128 to the list.
The audit got four new runs for them, `storeless`, `families`, `fabrics` and `lossless`, and two more webhooks in every run.

Each run was made once, and all are listed. *Idle* is a virtual machine of 32 EPYC cores that ran at most two audits at once. *Busy* is one with 16 real cores at a load of 50 or more, whose times say little.

### At 1,200 switches

| promises | `crowded` 85703, idle | `crowded` 85701, 12 busy cores | `storeless` 85702, 12 busy cores | `storeless` 85723, idle |
| --- | --- | --- | --- | --- |
| fixes of this check | none | none | none | all up to GAP5 |
| failures of nodes | 37 | 37 | 18 | 18 |
| P14, P17, P20 no false page | held: 0 of 55 | held: 0 of 53 | held: 0 of 37 | held: 0 of 33 |
| P15, P16 true evidence | held: 319 probes | held: 308 | held: 193 | held: 173 |
| P5, P19 alerted in 10 s | **broken:** 47 of 55; three never, of which one harmed no probe | **broken:** 40 of 54; three never | held: 37 | **broken:** 33 of 37 (GAP6) |
| P115 paged in 10 s without the stores | | | held: 27, within 7.6 s | **broken:** 23 of 27 (GAP6) |
| P116 nothing confirmed meanwhile; a pause stops the probes | | | held: 46 requests | held: 46 |
| P18, P48 true details; intervals on firing | held; 38 of 43 | **broken:** 2 of 53 ([OUT25](bugs/OUT25.md), [N4](bugs/N4.md)); 38 of 41 | held; 33 of 36 | held; 30 of 32 |
| P21 one alert, resolved in 60 s | **broken:** 1 of 52 | held: 45 | held, but 12 all-clears were dropped and decided again (GAP2) | held: 33 |
| P5 one failed node blinds nothing | **broken:** 1 of 367 readings ([K10](bugs/K10.md)) | **broken:** 13 of 309 | held: 247 | held: 267 |
| P28 median healthy; half of them after a gap | **broken:** 19%; 9.3 s | **broken:** 8%; 15.3 s | 98%; **broken:** 9.1 s | held: 98%; 8.7 s |
| P29 notices | **broken:** 1 false of 309 ([OUT21](bugs/OUT21.md)) | **broken:** 1 false of 317 ([NOT10](bugs/NOT10.md)), 1 missing | held: 7 | held: 7 |
| P6 one outcome | held: 1,214 million | held: 863 million | held: 1,177 million | held: 1,385 million |
| P7 the slowest outcome | held: 5.9 s | held: 9.1 s | **broken:** 14.8 s after the stores' return ([GAP7](bugs/GAP7.md)) | **broken:** 13.4 s |
| P9 dropped probes called answered | held: 0 of 21 million | held: 0 of 14 million | held: 0 of 248,513 | held: 0 of 243,775 |
| P2, P3, P8, P10 read again after everything was killed | held: 5.4 million outcomes, 205 events | held: 3.8 million, 188 | held: 5.4 million, 129 | held: 6.4 million, 114 |
| P4 no crash; ready again | held: 5.3 s | held: 6.5 s | held: 6.3 s | held: 5.6 s |
| P11 lookups | held: 433 | held: 329 | held: 400 | held: 477 |
| P22 to P24 order, racing acknowledgements, lists | held: 176 requests | held: 164 | held: 118 | held: 102 |
| P25 to P27, P30, P47 coverage and status | held: 458 readings | held: 390 | held: 622 | held: 655 |
| P31, P35, P53, P119 pages, each once, and their ends | held: 43 | held: 51 | **broken:** 3 of 37 closed late (GAP3) | held: 33 |
| P34, P120 webhooks' queues, `Retry-After` and 410 | P34 held | held: 188 events, 130 crashes | held: 129, 69 | held: 114, 72 |
| P72 to P74, P123 labels, `between` and an unsafe drain | | | held: 6 jobs, 278 drains | held: 6, 302 |

In `storeless` all three stores are away for two minutes. A ToR is dead for 30 s of them and another loses 1%, among faults of 0.1%, a killed analyzer and a paused prober. In both runs those two were paged in 10 s, and afterwards each was one alert.
The median of healthy switches leaves those two minutes out. The request to pause took 8.5 s to stop the probes.

### The repeat on the final code

Three runs went side by side at `88889120`. The machine's host withheld about a tenth of its CPU until second 150, and then 30 to 67%. All three failed.

| run | checks broken | until second 150 | afterwards |
| --- | --- | --- | --- |
| `crowded` 85740 | 10 | 46 of 52 faults in time, and one never. **One false warning** of 54 alerts (OUT26), whose three probes were the only wrong ones of 298. One all-clear was late, one notice missing, and none of 310 false. 8 of 280 readings were blind. The median was 12% healthy | The readers ended without the outcomes of 0.2 to 0.3% of the sampled probes, and the drill's last reading got none. The audit's own second reading has all 4.0 million outcomes and 196 events that had been read |
| `storeless` 85723 | 21 | All 23 faults that began from 10 s before the outage until then paged in 10 s, the four of GAP6 included. Nothing was confirmed without the stores | The stores took 12 s to serve, and probing stopped. Only 16 of 37 alerts reached a reader, six of them so late that they count as false. The drill's last reading has every event that had been read. Whether every probe got its outcome is not known |
| `lossless` 85742 | 23 | One port was wrongly named as a pause for a second (PFC2) | 41 of 48 faults were alerted, and two true ones reached a reader 43 s after their faults had ended, so they count as false. The audit's second reading got nothing, so its checks call every acknowledgement lost. The drill's last reading has all 138 events |

Two of them were then run once more with the same code and seeds, on 16 cores each of another machine. Its host withheld about 3 cores. Both sets count.

| run | checks broken | what held | what did not |
| --- | --- | --- | --- |
| `storeless` 85723 | 1 | All 37 faults were alerted in time, 27 of them without the stores, within 6.3 s. None was false. 6.2 million outcomes, 120 events and 25 acknowledgements were read again after everything was killed | Outcomes came up to 13.0 s after the stores' return ([GAP7](bugs/GAP7.md)) |
| `crowded` 85740 | 7 | No false alert of 52, no wrong probe of 274, and no false notice of 311. 4.6 million outcomes, 185 events and 58 acknowledgements were read again | 46 of 52 faults were in time. One rate was 4.1 times the true one ([REG4](bugs/REG4.md)), one all-clear was late, and one notice missing. Both api nodes were blind for seconds while four nodes were away. The median was 12% healthy, and health came slowly after a gap |

### Smaller runs

None had a false page. "Slow start" means that processes which were killed took two to four times as long to start as on the idle machine.

| run, seed | machine | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- |
| `families` 85720 | idle | 42 of 42 | 7.0 s | 94% | P30: `copies_unmatched` fell, which is mended |
| `singles` 85728 | 8 busy cores | 48 of 48 | 10.5 s | 91% | P15: 1 of 260 listed probes (OUT21). P7, by a slow start |
| `stutters` 85730 | 8 busy cores | 48 of 48 | 9.4 s | 92% | P5: 1 of 705 readings was blind, beside 600 readers. The drill's own reader had outcomes after 11.7 s |
| `together` 85722 | idle | | | | it did not start, since that machine lacked SeaweedFS |
| `together` 85731 | 8 busy cores | 19 of 21 | 10.4 s | 94% | P7, P19: two dead ToRs took 10.6 and 11.2 s, just after all probers or all analyzers were killed. By the drill's checks, 90% of the undisturbed were healthy, and outcomes took 16.6 s, as in [OUT18](bugs/OUT18.md) |
| `fabrics` 85726 | 4 cores at a load of 130 to 260 | 7 of 10 | 211 s | 0% | 20 checks. The tester had left two other sets of tests on those cores, and the readers never caught up. The drill's last reading has each of 29,189 probes once |
| `fabrics` 85727 | 4 busy cores | 10 of 10 | 20.4 s | 81% | P4, P7, P28, by a slow start. P30, as in `families` |
| `restores` 85729 | 4 busy cores | 9 of 9 | | | P4, by a slow start. P40: a new topology took 39 s. P29: a `prober_loss` notice for a second, after the lab refused three sends. P39, by a wrong check |
| `rollbacks` 85732 | 4 busy cores | 9 of 9 | | | P4, by a slow start. P37: a lasting fault paged again after 10.9 s |
| `lossless` 85742 | 9 busy cores | 48 of 48 | 10.2 s | 93% | P128: all six storms were named within 6.1 s, but so were other ports as four of them ended ([PFC2](bugs/PFC2.md)). P7. P28: half were healthy only 18.2 s after the last restart |

Through the meant losses of `restores` and `rollbacks`, all 2.1 million recorded outcomes and 52 alert events that a disk had kept stood. The probe budget (P41) held in every second of 2.3 million probes.
Eight simulated nights of `benchmarks/gnmi_nights.py`, from seed 85750, made 49 statements with gNMI in trouble, and none was false (P113, P114).
With these runs P12, P13, P32, P33, P36, P38, P42, P44, P45, P49, P50 and P122 held too.

### Earlier testers' scripts

Of the 34 scripts with which earlier testers had shown their bugs, 33 exit 0. Each ran once, on three busy cores. They cover P117 to P119: one full disk, slow disks, distant nodes, an expired certificate and a crashed Alertmanager.
`store_fails_as_another_returns_empty` exits 1: it waits for `/alerts`, which has no quorum then ([OUT18](bugs/OUT18.md)).
`drain_safe_after_resume` could not run, since it does not pass `as_of`, and exited 0 once it did. One import of the clients' rig had moved, and was changed too.

### Checks that changed

Each was read by someone who had not written the change.

| check | why |
| --- | --- |
| the drills' `alerts_acknowledged` | it wanted the acknowledgement of an alert that had already ended, and passed only by [GAP2](bugs/GAP2.md) |
| the median of healthy switches | it now leaves out an outage of over 60 s, in which no switch may read healthy. Only `storeless` has one |
| a full ledger stops the probes | it counted from an earlier stop of 5 s after a restore, and so took 562,417 probes between the two for its own. Run again on the same record, it holds |
| Alertmanager holds each open alert | it held with no readings at all, and now fails then |

**Not checked:** P43; P46, but for [the audit at full size](full-size-audit.md); gNMI on real processes; an outage of more than two minutes; full or slow disks at 1,200 switches; and from P51 on, all that is not named above.

## The check at `91ab07e6`

The audit **fails** at 12,000 switches and at 1,200: 48 of 54 and 46 of 51 faults were alerted in time, one never was, and a few notices were false or late ([OUT21](bugs/OUT21.md)).
In the audits no page was false, no node crashed, and nothing that a disk had kept was lost or changed. 20 of 22 acceptance drills pass on new seeds; the other two have one late page each.
Drills written to break it **paged sound switches**, in two ways. One is mended ([OUT19](bugs/OUT19.md)) and one is not ([OUT24](bugs/OUT24.md)).

**The question.** Do the promises hold for outside clients while nodes fail, on the final code, at 12,000 and 1,200 switches, and do the small drills pass on new seeds? That needs 32 cores with nothing else on them.

One virtual machine of 32 EPYC cores ran `91ab07e6`, clients included, and each run once. The tester had written none of the system but the fix for OUT19. All but the first run had others beside them, on other cores.

| promises | `larkfield`: 12,000 switches, seed 9970, 32 cores | `crowded`: 1,200, seed 9971, 20 cores |
| --- | --- | --- |
| failures of nodes; probes that waited for the lab | 46; 3.5% | 37; 0.2% |
| P14, P17, P20 no false page | held: 0 of 55 | held: 0 of 53 |
| P1, P15, P16 true evidence | **broken:** one right alert listed one wrong probe, twice; 244 were listed | held: 238 of 238 |
| P5, P19 alerted in 10 s | **broken:** 48 of 54; p50 4.0 s. Five ToRs took 13 to 22 s, and a host's port never was | **broken:** 46 of 51; p50 4.1 s, worst 22.3 s |
| P5 one failed node blinds nothing | **broken:** 1 of 257 readings, a second after an api node's pause | **broken:** 1 of 377, as an api node was cut off |
| P1, P18 true details | held: 55 | held: 53 |
| P48 intervals, on firing and once settled | held: 42 of 43, 41 of 42 | held: 40 of 41, 37 of 38 |
| P1, P21 resolved in 60 s | held: 41 | **broken:** 1 of 51, after 92 s |
| P28 median healthy; half of them after a gap | held: 83%; 6.6 s | **broken:** 72%; 8.2 s |
| P29 notices | **broken:** 4 false of 1,951; 1 missing; 1 after 12 s | **broken:** 49 false of 362; 2 missing |
| P2, P3, P8, P10 read again after everything was killed | held: 2.4 million outcomes, 184 events | held: 4.8 million, 178 |
| P4 no crash; ready again | held: 5.6 s | held: 5.4 s |
| P6, P7 one outcome; the slowest | held: 5,485 million; 6.4 s | held: 1,097 million; 6.1 s |
| P9 dropped probes called answered | held: 0 of 43 million | held: 0 of 18 million |
| P11 lookups | held: 381 | held: 503 |
| P22 to P24 order, racing acknowledgements, lists | held: 146 requests | held: 132 |
| P25 to P27, P30, P47 coverage and status | held: 324 readings | held: 470 |
| P31, P34, P35 deliveries | held: 361 events, 38 pages | held: 347, 44 |
| P32, P42, P45, P49 | held | held |

The seeds differ from the last check's, so the counts do not show a gain by themselves. Nothing that broke was traced. At full size the drill's own verdict also has a maintenance that began 2.9 s late, as the stores' leader was cut off.
That run's checks were stopped at 37 GB ([OUT23](bugs/OUT23.md)), and the rest of them were run on the same record in two parts.

| run | seed, cores | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- |
| `singles` | 9972, 8 | 48 of 48 | 7.6 s | 92% | P1, P21: an all-clear after 69 s. P29: `link_shut` after 11 s |
| `stutters` | 9973, 8 | 48 of 48 | 8.1 s | 92% | none |
| `together` | 9974, 8 | 21 of 21 | 7.6 s | 96% | only by the drill's own check: 8,719 sampled outcomes took up to 12.7 s, as in [OUT18](bugs/OUT18.md) |
| `changes` | 9975, 6 | 8 of 8 | 10.6 s | 90% | P5, P7: 3,541 sampled outcomes, as in [AUD1](bugs/AUD1.md). The drill's own checks fail too: they know nothing of the meant gaps |
| `rollbacks` | 9976, 4 | 9 of 9 | | | none |
| `restores` | 9977, 4 | 9 of 9 | | | P41: 175 for a budget of 150 ([N318](bugs/N318.md)) |

None of these had a false page or a wrong probe. Through the meant losses, all 2.6 million recorded outcomes and 40 alert events that a disk had kept stood. With them P12, P13, P33, P36 to P40, P44 and P50 held too.
So of P1 to P50, **11 are broken** (P1, P5, P7, P15, P16, P19, P21, P28, P29, P41, P46), 38 held, and P43 was not checked. P16 is broken only because it shares P15's check.
**Not checked** either: from P51 on, all but the cases below; and the hour's run was not repeated.

### The acceptance drills

Most had 4 cores; `three-a-second` had 2, `bench` 6, `tenth` 8 and `tenth-production` 12. `whisper` and `queues-and-bits` allow some faults over 10 s. The two failures are [OUT22](bugs/OUT22.md) and, by its look, [L15](bugs/L15.md).
The six of 6,000 switches or more were not run in this check; [the scoreboard](scoreboard.md) has such runs.

    PASS  bench, seed 9994: faults_found 11, faults_expected 11, alert_p50_s 1.056, alert_p99_s 1.432, alert_worst_s 1.432, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 11, probes_per_s 592648, copies_per_s 1845668, system_cores 2.502
    PASS  blind-spots, seed 9989: faults_found 1, faults_expected 1, alert_p50_s 0.846, alert_p99_s 0.846, alert_worst_s 0.846, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 57, probes_per_s 249168, copies_per_s 1310470, system_cores 2.061
    PASS  cables, seed 9979: faults_found 11, faults_expected 11, alert_p50_s 0.7363, alert_p99_s 1.914, alert_worst_s 1.914, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 104, probes_per_s 232748, copies_per_s 1098131, system_cores 1.891
    PASS  chassis, seed 9990: faults_found 7, faults_expected 7, alert_p50_s 0.882, alert_p99_s 3.696, alert_worst_s 3.696, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 22, probes_per_s 216711, copies_per_s 1070094, system_cores 1.926
    PASS  congestion, seed 9983: faults_found 5, faults_expected 5, alert_p50_s 0.9326, alert_p99_s 3.869, alert_worst_s 3.869, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 8, probes_per_s 319008, copies_per_s 2470510, system_cores 2.312
    PASS  crashes, seed 9981: faults_found 5, faults_expected 5, alert_p50_s 0.9116, alert_p99_s 1.984, alert_worst_s 1.984, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 20, probes_per_s 207012, copies_per_s 811763, system_cores 1.546
    PASS  eaten-copies, seed 9991: faults_found 6, faults_expected 6, alert_p50_s 0.7181, alert_p99_s 1.263, alert_worst_s 1.263, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2198, probes_per_s 273334, copies_per_s 1630513, system_cores 2.289
    PASS  false-all-clear, seed 9995: faults_found 2, faults_expected 2, alert_p50_s 0.5954, alert_p99_s 0.5954, alert_worst_s 0.5954, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 0, probes_per_s 209321, copies_per_s 855465, system_cores 1.761
    PASS  false-leads, seed 9992: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 1266, probes_per_s 215290, copies_per_s 990130, system_cores 1.919
    PASS  first, seed 9997: faults_found 2, faults_expected 2, alert_p50_s 0.9255, alert_p99_s 1.007, alert_worst_s 1.007, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 1, probes_per_s 81529, copies_per_s 388485, system_cores 1.639
    PASS  long-absence, seed 9985: faults_found 6, faults_expected 6, alert_p50_s 1.789, alert_p99_s 3.737, alert_worst_s 3.737, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 3, probes_per_s 214664, copies_per_s 810060, system_cores 1.811
    PASS  plain-switches, seed 9996: faults_found 4, faults_expected 4, alert_p50_s 0.6108, alert_p99_s 0.7553, alert_worst_s 0.7553, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 27, probes_per_s 200662, copies_per_s 513327, system_cores 1.802
    PASS  queues-and-bits, seed 9984: faults_found 11, faults_expected 11, alert_p50_s 1.45, alert_p99_s 13.45, alert_worst_s 13.45, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 17, probes_per_s 391151, copies_per_s 2312813, system_cores 2.407
    PASS  quiet-loss, seed 9993: faults_found 9, faults_expected 9, alert_p50_s 0.809, alert_p99_s 1.208, alert_worst_s 1.208, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 21, probes_per_s 225618, copies_per_s 909259, system_cores 1.883
    PASS  routine-and-faults, seed 9986: faults_found 8, faults_expected 8, alert_p50_s 0.7323, alert_p99_s 2.92, alert_worst_s 2.92, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 8, probes_per_s 311041, copies_per_s 2132138, system_cores 2.423
    PASS  routine, seed 9982: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 6, probes_per_s 279324, copies_per_s 1649069, system_cores 2.025
    PASS  store-failures, seed 9978: faults_found 4, faults_expected 4, alert_p50_s 0.7895, alert_p99_s 0.902, alert_worst_s 0.902, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 20, probes_per_s 170587, copies_per_s 573978, system_cores 1.62
    PASS  tenth-production, seed 9998: faults_found 60, faults_expected 60, alert_p50_s 1.283, alert_p99_s 3.752, alert_worst_s 3.752, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 5, probes_per_s 7953573, copies_per_s 3083045, system_cores 3.899
    PASS  tenth, seed 9999: faults_found 60, faults_expected 60, alert_p50_s 1.285, alert_p99_s 3.142, alert_worst_s 3.142, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 3, probes_per_s 3969945, copies_per_s 2501665, system_cores 2.988
    FAIL  three-a-second, seed 9987: faults_found 3, faults_expected 4, alert_p50_s 5.046, alert_p99_s 10.59, alert_worst_s 10.59, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 0, probes_per_s 2090, copies_per_s 25044, system_cores 0.916
    FAIL  tight-limits, seed 9988: faults_found 5, faults_expected 6, alert_p50_s 4.752, alert_p99_s 11.54, alert_worst_s 11.54, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 4, probes_per_s 207779, copies_per_s 496794, system_cores 1.928
    PASS  whisper, seed 9980: faults_found 3, faults_expected 3, alert_p50_s 11.74, alert_p99_s 37.76, alert_worst_s 37.76, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 52, probes_per_s 206874, copies_per_s 825373, system_cores 1.938

### Drills written to break it

These ran from `3f222386` to `7ede5a3d`, on a busy machine, with seeds from 9950.

| what | result |
| --- | --- |
| 3 real and 7 simulated variants of those drills: twice the racks, ERSPAN II, several cells, a lossy prober, failing nodes | all pass |
| `false-all-clear` in several cells, as one of three drills on 8 cores | fails with 11% `partial`; no false all-clear |
| the sound prober dies while a lossy one has stood down, real and simulated; both lose in turn, simulated | pass |
| a fault gives way to another on the same switch, simulated | no false all-clear. `listed_links_true` objects to a link that had stood for its chip |
| harsh policers at ToRs, beside stalls, congestion, spraying and loud loss; two real runs | no false page; both fail for too few `healthy` |
| leaves that black-hole replies with their copies, where IP-in-IP is not ended; three real runs | **two paged sound ToRs.** Run again at `91ab07e6`, one no longer does, though too few read `healthy`; the other paged five ([OUT24](bugs/OUT24.md)) |
| an operator's commands as documented, through eight applied reorderings of the topology | alerts, an acknowledgement, maintenance, a label and an exclusion all stood (P69). One page took 12 s, which led to [OUT19](bugs/OUT19.md) and [OUT20](bugs/OUT20.md) |

## The check at `ef7045aa`

**The question.** Do the promises hold for outside clients while nodes fail, on the final code, at 12,000 switches, where no audit has ever finished, and at 1,200? That needs 32 cores with nothing else on them.

One virtual machine of 32 EPYC cores ran all of it, clients included. The tester had written none of the system but the fixes for OUT13 to OUT15. `7e60993e` differs from `ef7045aa` only by [TRU12](bugs/TRU12.md)'s fix.

| promises | `larkfield`: 12,000 switches, seed 470002, `ef7045aa`, 32 cores | `crowded`: 1,200, seed 470001, `ef7045aa`, 32 cores | the same at `7e60993e`, on 16 cores |
| --- | --- | --- | --- |
| failures of nodes; probes that waited for the lab | 46; 13.5% | 37; none | 37; 10.4% |
| P14, P17, P20 no false page | held: 0 of 56 | held: 0 of 50 | held: 0 of 50 |
| P15, P16 true evidence | held: 257 of 257 | held: 217 of 217 | held: 244 of 244 |
| P5, P19 alerted in 10 s | **broken:** 49 of 56; p50 4.4 s, worst 14.5 s | **broken:** 42 of 51; p50 4.1 s, three never | **broken:** 41 of 51; p50 4.6 s, two never |
| P5 one failed node blinds nothing | **broken:** 2 of 250 readings, in the second after five nodes had failed | held | held |
| P1, P18 true details | **broken:** 1 of 55; a link that lost 3% was given 0.49% | held: 46 | held |
| P48 intervals, on firing and once settled | **broken:** 36 and 35 of 44 | **broken:** 28 of 38, 26 of 35 | **broken:** 30 of 38, 29 of 36 |
| P1, P21 resolved in 60 s | held: 26 | **broken:** 1 of 16 | **broken:** the same leaf, after 78 s |
| P28 median healthy; half of them after a gap | held: 80%; 6.4 s | **broken:** 64%; 10.0 s | **broken:** 57%; 9.5 s |
| P29 notices | **broken:** 1 false of 1,826; 16 `hosts_silent` with no event behind them; 1 missing | **broken:** 1 false of 187; 1 such `hosts_silent` | **broken:** 1 stale of 186; the same `hosts_silent` |
| P2, P3, P8, P10 read again after everything was killed | held: 2.5 million outcomes, 194 events | held: 5.1 million, 164 | held: 4.7 million, 167 |
| P4 no crash; ready again | held: 5.9 s | held: 5.1 s | held: 5.9 s |
| P6, P7 one outcome; the slowest | held: 5,593 million; 8.4 s | held: 1,169 million; 5.9 s | held: 1,062 million; 6.4 s |
| P9 dropped probes called answered | held: 0 of 44 million | held: 0 of 18 million | held: 0 of 17 million |
| P11 lookups | held: 332 | held: 506 | held: 395 |
| P22 to P24 order, racing acknowledgements, lists | held: 146 requests | held: 118 | held: 130 |
| P25 to P27, P30, P47 coverage and status | held: 322 readings | held: 479 | held: 417 |
| P31, P34, P35 deliveries | held: 380 events, 42 pages | held: 328, 40 | held: 334, 38 |
| P32, P42, P45, P49 | held | held | held |

On that seed `47bb90b4` had 37 of 51 in time and one false page. Every ToR's mirror is policed in these runs, as in [N5](bugs/N5.md) and [L15](bugs/L15.md); the late faults were not traced.
At full size three of them had a warning first. The drill's own verdict also has a maintenance that ended 1.1 s late in the last run. The lab itself showed two faults ([OUT17](bugs/OUT17.md)).

The smaller runs went side by side, on 8 cores each, with seeds 470003 to 470008. None had a false page or a wrong probe.

| run | commit | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- |
| `singles` | `ef7045aa` | 48 of 48 | 15.2 s | 91% | P5, P7; P28, as a ToR read healthy within 3 s of its mirror's return |
| `stutters` | `ef7045aa` | 48 of 48 | 18.6 s | 92% | P5, P7 |
| `together` | `ef7045aa` | 20 of 21 | 15.4 s | 95% | P5, P7, P19 |
| `changes` | `ef7045aa` | 8 of 8 | 14.8 s | 89% | P4, P5, P7; P38, as the stores asked for `give-up-store` and then went on without it |
| `restores` | `7e60993e` | 9 of 9 | | | P41 ([N318](bugs/N318.md)) |
| `rollbacks` | `7e60993e` | 9 of 9 | | | none |
| `singles` | `7e60993e` | 48 of 48 | 7.4 s | 92% | none |
| `stutters` | `7e60993e` | 48 of 48 | 8.1 s | 92% | P29, by one `hosts_silent` with no event behind it |
| `together` | `7e60993e` | 21 of 21 | 7.9 s | 95% | only by the drill's own checks, as before: late outcomes, and 9% of the undisturbed not healthy |
| `changes` | `7e60993e` | 8 of 8 | 11.1 s | 89% | P7, by 3,508 sampled outcomes as all the stores were killed; P40 by the audit's check, wrongly |

The first four all had their late outcomes and blind spells in the same half minute, in which the host took 11 to 21% of the machine's CPU and the tester was also reading two large records on it.
To test that cause they were run once more, with the same seeds and nothing beside them; both sets count. The check of P40 misses a link's alert that is filed at its other end, and that alert did stay open.
In `changes` the drill's own checks fail too, since they know nothing of the meant gaps. In its second run a host port's alert resolved rightly, but only 9 s after its host came back on, where the runbook says 30.

Through the meant losses of `restores` and `rollbacks`, all 2.7 million sampled outcomes and 42 alert events that a disk had kept stood. With these runs P12, P13, P33, P36, P37, P39, P40, P44 and P50 held too.
P46 is broken, as the first table shows. **Not checked:** P43; and from P51 on, all but the cases below.

## An hour of failures and changes

A drill of 3,600 s on real processes at `83825c25`, which is before the last fixes; seed 470100, 40 switches in several cells, on 4 cores of a machine whose load was 13 to 93.
A fault of 0.1 to 2% began every 20 s. Every 30 s a node was killed, paused or cut off, 118 in all, with kept, old and empty disks. `topology_churn: {host_every: 2, switch_every: 30}` applied 1,920 topologies.

| | |
| --- | --- |
| faults | 178 of 178 paged: p50 1.0 s, worst 4.0 s. None false, and no crash |
| outcomes and alerts | all held, for 479 million probes, of which one in 211 was recorded |
| untouched sound switches | 96.5% healthy |
| all-clears | **five were late**, so the drill fails: after 61, 63, 68, 68 and 90 s, at loads of 48 to 93. Two or three nodes failed in each of those spans, in the last every analyzer in turn ([N966](bugs/N966.md)) |

Private memory and disks were read every 30 s, in MB:

| | after a minute | at most |
| --- | --- | --- |
| localizer | 200 | **2,615**, falling back now and then |
| analyzer; prober | 170; 175 | 210; 192. Those that were never killed still crept up, by about 15 MB in the hour |
| api node; its worker | 100 to 116; 51 | 149; 52 |
| etcd; its guard | 40; 43 | 65; 46 |
| the three stores' disks | 369 | 558; 437 near the end |
| archive | | 28 after 56 minutes, evenly |

No count of threads or open files grew. The localizer's replaced deciders sat in reference cycles. With that mended, at `579d2484`, the first ten minutes were run again on two cores:
localizers stayed at 280 to 360 MB from the third minute on, where they had reached 580. **The whole hour was not run again.**
That starved run paged 28 of 28 faults within 8.4 s, but one alert gave 0.044% for 0.3%, and 12% of the undisturbed switches did not read healthy.

## Changed files, empty racks and gaps, by hand

Four scripts on real processes, with 14 to 20 switches and a real Alertmanager, once each. Clients asked both api nodes in turn. The first and the last row ran on two crowded cores, so they show only what is said, and not how soon.

| case | promises | result |
| --- | --- | --- |
| A file changes as the first prober is killed, beside a paused analyzer and store, and in a pause of probing; beside a lossy link, a shut one, a policer and maintenance | P69, P72, P74, P82 | one page, and never `clear` or `safe`. **Broken:** a file that was changed just before an `apply` overwrote it. Mended, and held in the next run |
| Nine files in turn: old ones again, a broken one, two within 2 s, and two while all nodes are down; beside a bundle's dead member and a policed pod | P82, P86, P29 | each sound file was in use within 6 s, unless a later one replaced it, with no restart. One page, on the bundle, in 0.8 s. **Broken** by false notices ([OUT15](bugs/OUT15.md), mended) |
| Probers in racks. An empty rack loses 0.2%, is verified, excluded, and dies; a faulty ToR's hosts leave the topology; a server beside a prober loses, and one is excluded | P52, P78, P84, P85 | held: pages in 0.9 s, notices in 2.6 and 4.1 s, and no server error in 72 requests about them. `drain-check` and `verify` say that such a server's link does not exist |
| Drains at a prober's ToR, on made-up views | P74 | **broken** ([OUT14](bugs/OUT14.md), mended) |
| Both api nodes restart as a pause or an exclusion ends | P72, P87 | **broken** ([OUT13](bugs/OUT13.md), mended) |

Left as it is: where a starved cluster went blind for 3 s, within 10 s of a `resume`, `HopsightPaused` fired again for those seconds. And beside an alerted link, its leaf still gets a needless `ambiguous_loss` warning now and then. The console was not opened in a browser.

## The check at `47bb90b4`

At `47bb90b4` and 1,200 switches the audit **fails**: a sound ToR was paged ([OUT11](bugs/OUT11.md)), only 37 of 51 faults were alerted in time, and the median reading was 61% healthy.
Nothing that was confirmed was lost, repeated or changed, through 37 failures of nodes. At 12,000 switches the lab hung, so there is no verdict ([OUT12](bugs/OUT12.md)).
Cases by hand found ten more bugs in the newest features, OUT1 to OUT10, which are all mended by now.

### At scale

**The question.** Do the promises hold for outside clients while nodes fail at 1,200 switches, and at 12,000, where no audit has been run? The larger run needs 32 cores with nothing else on them.

Each ran once, on an idle machine of 32 EPYC cores, clients included. `crowded` had seed 470001; over half of the machine stayed idle, and no probe waited for the lab. It was not run on an earlier commit, so it does not show what is a regression.

| promises | | counts |
| --- | --- | --- |
| P1, P14, P18 no false page | **broken** | 1 of 49 alerts (OUT11). The same check stands for P17, P20 and P45, though no host, old fault or junk was seen to cause it |
| P15, P16 true evidence | **broken** | 228 of 231 probes; the others are that page's |
| P5, P19 alerted in 10 s | **broken** | 37 of 51, p50 4.3 s. By the drill's count 4 ToRs with 0.1% loss were never alerted, and 9 after 10.6 to 18.4 s. Not traced; every ToR's mirror is policed, as in [N5](bugs/N5.md) and [L15](bugs/L15.md) |
| P21 resolved in 60 s | **broken** | one alert took 83 s, as in [N966](bugs/N966.md) |
| P25 never wrongly healthy | **broken** | one ToR read healthy while its copies were 2 to 7 s late, with four nodes failed. Not traced |
| P28 sound switches healthy | **broken** | median 61%, and under half in 41% of readings ([L16](bugs/L16.md)) |
| P29 notices | **broken** | 3 `hosts_silent` with no event behind them, where background stalls were not ruled out; 2 of 7 faults that look like the hosts' got none. Not traced |
| P2, P3, P8, P10 nothing lost or changed | held | 5.0 million outcomes and 160 alert events read again, after everything was killed |
| P4 recovers | held | no crash; ready 6.4 s after that |
| P6, P7 one outcome, in 10 s | held | 1,138 million without overlap; the slowest took 6.1 s |
| P9 true outcomes | held | 0 of 15.8 million dropped probes `answered`; 0 of 4.7 million answered blamed, 5.7% undecided |
| P11 lookups | held | 435, and 256 of alerts' probes |
| P22, P23, P24 order, acknowledgements, lists | held | 160 events; 128 racing requests; 97 lists |
| P26, P27, P30, P47 coverage and status | held | 432 readings; 15 failures shown |
| P31, P34, P35 deliveries | held | 320 events at webhooks; 38 pages within 0.1 s; no outage was long enough to page |
| P32, P42, P48, P49 | held | 1 fault in maintenance; 136 wrong requests; 30 of 36 intervals; 49 faults |
| P12, P13, P33, P36 to P41, P43, P44, P46, and from P50 on | not checked | but for the cases below |

The drill's own check also found that one maintenance ended 1.7 s late.

**`larkfield`**, seed 470002, became ready, but the lab never ended the cuts of second 38, so no record was made and no promise was checked. The clients' own notes have 43 alerts, each at a switch with a planned fault.
Eleven faults that began before the planned end of all nodes had none. When it was looked at, six minutes later, a prober and three of the six analyzers were still away.

### Repairs and live changes, by hand

Three scripts on real processes, at `ed741240`, with 6 to 21 switches and a real Alertmanager; once each, side by side on 8 cores. Clients asked both api nodes in turn, and kept every answer:
3,368 of `drain-check`, 1,723 of `between`, 1,179 of `/alerts` and 1,230 readings of Alertmanager. Five more bugs came from reading the code first ([OUT1](bugs/OUT1.md) to [OUT5](bugs/OUT5.md)).

| case | promises | result |
| --- | --- | --- |
| Three ToRs each have one uplink shut. All analyzers are killed; then an analyzer, a prober and an api node; three topologies are applied, one beside paused nodes and one in a pause of probing; racks are excluded | P74 | held: their other uplinks never read `safe` |
| A lossy link, a label, a link's maintenance and a rule, through the same | P69, P73 | held: one page, which kept its labels. A needless `ambiguous_loss` warning came twice beside it, for under 2 s |
| `between`, notices and `mitigated`, through the same | P72, P77, P79 | never `clear` beside the lossy link. **Broken** by [OUT7](bugs/OUT7.md) (mended), [OUT8](bugs/OUT8.md), [OUT9](bugs/OUT9.md) and [OUT10](bugs/OUT10.md) |
| An uplink is shut at a ToR that is in maintenance, alerted, without its mirror or IP-in-IP, or whose hosts are off | P74 | held: `safe` for at most 1.8 s, which the manual allows |
| A link loses in maintenance, which is extended and then ended | P76 | held: it paged 3.6 s after the end, and not before |
| Twelve verifications: loss, corruption, a black hole, shut links, a bond and a sound link, beside a killed prober and api node, or a new topology | P78 | only the sound link passed. **Broken** for the bond ([OUT6](bugs/OUT6.md), mended) |
| Bonded servers: 0.1% loss as an analyzer is killed, a bad cable, a dead ToR, two new topologies, a paused store | P71 | held: pages in 4.6, 3.0 and 0.6 s, and none for a partner |
| Queries that read or write the tester's own files, change settings, or take much memory or many rows | P80 | no file was reached. **Broken** for memory (OUT5, mended). `duckdb_settings()` shows the home folder's path, and a view whose name is computed reads as empty |
| 15 topologies and tables of labels: BOM, CRLF, CR, UTF-16, Latin-1, semicolons, cut short | P42 | 5 were read, and 10 refused with exit 2. A `.JSON` file with tabs, and a line of spaces in a table, are refused needlessly |

A wrong guess: that an alert or maintenance, by hiding a silent mirror's reason, would let `drain-check` or `verify` pass. The switch above still showed the shut link, so a fix that was ready was dropped.
Racing drains ran only in their own test, and tokens were not used here. No run lasted an hour.

## The check at `4c9f7383`

At `4c9f7383`, in one audit run with several cells and 19 failures of nodes, 38 of 38 faults paged within 4.9 s, no alert was false, and all 38 promises that the run checks held. A run with a restore and lost disks broke only the probe budget (P41); on two starved cores it broke much more.
It is a smaller check than the one before it: two kinds of run instead of six. Scripted cases beside it found six bugs, of which [N981](bugs/N981.md) and [N985](bugs/N985.md) are open.

By someone who wrote none of the system until the fixes below. Every node was a process of its own, on shared-memory rings. The machine was crowded (load 30 to 70 on 32 cores), and the cores include the clients'.

`cells` is `singles` cut to 210 s, with `cell_size: 40`, two more faults on spines, and these nine failures in turn: an analyzer and a prober killed with their disks, an analyzer paused, one cut off,
a prober paused, the stores' leader back with an old disk, a prober cut off, an analyzer paused for 0.8 s of each second, and the stores' leader cut off.

| run | commit | seed | cores | faults in time | false alerts | true probes | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cells` | `908017c1` | 98001 | 8 | 36 of 38 | 0 of 39 | 125 of 125 | P5, P19, P29 |
| `cells` | `4c9f7383` | 98011 | 8 | 38 of 38 | 0 of 39 | 129 of 129 | none |
| `restores` | `4c9f7383` | 98012 | 2, shared | 9 of 9, allowing for outages | 0 of 10 | 51 of 51 | P3, P4, P5, P6, P8, P37, P40, P41, P42 |
| `restores`, cut to 222 s, with no full ledger | `4c9f7383` | 98013 | 8 | 9 of 9, likewise | 0 of 11 | 54 of 54 | P41 |

- **The first `cells`.** Beside the stuttering analyzer two pages took 13.8 and 14.4 s, and a `link_shut` notice was late. It now [stands aside](slow-analyzers.md#standing-aside).
  One `hosts_silent` notice stood for a second, 6 s after a prober came back; the wire shows a host of that rack in a background stall then. That was not mended, and did not come again.
- **The second `cells`** also read 766,672 sampled outcomes again after everything was killed. The slowest outcome took 8.4 s, the median reading was 91% healthy, and 84 racing acknowledgements made 42.
- **`restores` on two cores was starved.** The audit's second reader had got only to second 60 when the run ended, so it calls a million outcomes lost (P3, P6, P8, P37). The drill's own second reading has
  every probe but those around the two meant losses. Two chores were still reading when the ledger went back, and gave up (P42). A changed topology file was not taken up in 65 s (P40); its check runs under `nice`.
  Readiness took 18.8 s (P4), a stuttering prober blinded it for a moment (P5), and one fault paged again only after 10.9 s (P37). The budget was passed by 8% for a second (P41, [N318](bugs/N318.md)).
- **On eight cores** only that last remained: 173 probes of 150. All 2,034,353 outcomes and 20 alert events that a disk had kept stood through both losses, lasting faults paged again within 4.5 s, and the new topology showed in 13.4 s.
  The drill's own verdict knows nothing of meant losses, and fails both runs.

Not checked at all: `together`, `changes`, `crowded`, AF_XDP, `preflight`, `import-netbox`, the console in a browser, and P36, P43, P44 and P46. P39 held only in the starved run.

### Cases by hand

On real processes, with 16 to 30 switches, a real Alertmanager and a signed webhook; once each, at commits from `908017c1` to `4c9f7383`.

| case | promises | result |
| --- | --- | --- |
| Exclude a faulty rack, a faulty port's host, and all but one host of a faulty ToR, for a minute; pause; restart both analyzers; a ToR dies meanwhile; `only` another pod | P52 | held: all three alerts stayed open, and the dead ToR paged 6.4 s after `resume`. Four more such cases held in the simulator |
| Pause while a prober is frozen | P51 | **broken**, by 98 probes ([N985](bugs/N985.md)) |
| Release `5743450` with five open alerts, two acknowledgements and maintenance, stopped and started as the new one on the same disks and file | P58 | held: no second page, both cursors good, no metric or JSON field gone from 8 routes, and the old commands read the new API |
| Four acknowledged alerts grow as their cell's analyzer is killed; all analyzers restart; a restore; `cell_size` changes | P53 to P56 | each growth paged, in 1.1 to 8.7 s, and a stale acknowledgement got 409. **Broken** by extra pages ([N980](bugs/N980.md), mended; [N981](bugs/N981.md)). Looking for those in the simulator showed a page with no probes (P15; [N984](bugs/N984.md), mended) |
| 2,200 events three days old; the archive unmounted; a new webhook; restores from before and after their move | P57 | feed, cursors, `query` and Alertmanager held. **Broken** at webhooks ([N982](bugs/N982.md), mended) |
| `topology apply` during a pause with two nodes down; then a restore from before it | P40 | held; the restore brought back the old topology and the pause |
| EOS configurations as logged or pasted; six containerlab files | P59 | **broken**: an ACL was replaced ([N983](bugs/N983.md), mended). Empty sections and numeric names were refused, and a `macvlan` link was left out untold (mended) |

Following a probe through ARCHITECTURE.md misled in two places, both mended: it left out where cells enter the path, and said that only a proof under a second old can fire an alert, where the limit is 5 s.

## The check before, at release 0.1.0

In six runs, at `f20e5c7` and `307659f`, 140 of 143 faults were alerted in time, none of 151 alerts was false, all 562 listed probes were true, and nothing that a disk had kept was seen to be lost or changed. Of the 50 promises, 43 held, five are broken, and two were not checked.

- Beside an analyzer that was paused for 0.8 s of each second, and whose capture overflowed, three faults of 0.1% were paged after 13 to 14 s (P5, P19; [O5](bugs/O5.md)).
- In `together`, 90% of the undisturbed switches read healthy, and 95% are promised (P28). It passed last time, on more cores. The cause was not traced; see [L16](bugs/L16.md).
- After a loss of writes, Alertmanager kept the lost alerts of mended switches for 33 to 36 s (P35; [N915](bugs/N915.md)).
- The probe budget was passed for a second (P41; [N318](bugs/N318.md)).

P1, P15 and P16 held in these runs, but [N918](bugs/N918.md), which broke them last time, is not fixed. Nor is [N916](bugs/N916.md), which did not show.

### What was run

`python -m audit RUN --seed SEED`, once each, by someone who wrote none of the system. [promises.md](../docs/promises.md) describes the runs, and
[promises.md](../docs/promises.md) has the list. Every node was a process of its own. Each run had a network namespace and 12 cores, clients included, which were on average 41 to 79% busy. That is less room than last time.

| run | commit | seed | probes that waited for the lab | faults in time | slowest outcome | median healthy | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `singles` | `f20e5c7` | 77011 | 15.2% | 48 of 48 | 7.4 s | 92% | only the drill's own check: 3.1 s without `/coverage` |
| `stutters` | `f20e5c7` | 77012 | 13.2% | 45 of 48 | 6.5 s | 92% | P5, P19 |
| `together` | `307659f` | 77013 | 11.6% | 21 of 21 | 9.1 s | 95% | P28, by the drill's check; and the drill's own late outcomes |
| `restores` | `f20e5c7` | 77014 | 0.0% | 9 of 9 | not checked | capped | P35, P41; and the drill's own `probe_load`, 4 s without `/coverage`, and 13% of the undisturbed not healthy |
| `rollbacks` | `f20e5c7` | 77015 | 0.3% | 9 of 9 | not checked | not checked | P35 |
| `changes` | `307659f` | 77016 | 3.4% | 8 of 8 | 6.6 s | 90% | only the drill's own checks: `probe_load`, 3 s without `/coverage`, and 18% of the undisturbed not healthy |

All six commands failed. `singles`, `together` and `changes` broke none of the audit's checks.
The drill's verdict knows nothing of the meant losses in `rollbacks` and `restores`, nor of the gaps for a new topology and a full ledger in `restores` and `changes`.
In `together` it calls 3,430 outcomes late, by up to 12.1 s. The one that it names was sent 2.7 s before a store was killed as another came back empty. The stores then had no quorum, which only the audit counts as an outage.
In `singles` the drill's reader had no `/coverage` for 3.1 s, and 3 s are allowed, while an analyzer was cut off. That is new, and was not traced. Both api nodes answered the audit's readers twice in that time, within 0.6 s.

### Promise by promise

What is marked *earlier* rests only on the check at `d36042b`.

| promise | | counts |
| --- | --- | --- |
| P1 failures cost no right answer | held | 139 failures of nodes |
| P2, P3 old and empty disks; nothing confirmed is lost | held | 2.2 million sampled outcomes and 379 alert events read again; 2.7 million and 41 stood through 4 meant losses |
| P4 recovers by itself | held | no crash; ready 24 times, within 7.1 s |
| P5 one failed node excuses nothing | **broken** | 3 alerts were late beside one stuttering analyzer (O5). No single failure blinded both api nodes |
| P6 one outcome | held | 473 million without overlap; 3.1 million probes from the wire |
| P7 within 10 s | held | 1.9 million probes, within 9.1 s of their sending or of an outage's end |
| P8, P10 outcomes never change; cursors | held | 7 readers in each of 4 runs |
| P9 true outcomes | held | 0 of 1,154,143 dropped probes `answered`; 0 of 1,919,862 answered blamed, 2.0% undecided; 45 of 571,668 timeouts on the wrong side |
| P11 lookups; P12 `query`; P13 holes | held | 3,144 lookups, and 568 of alerts' probes; 101,451 sampled outcomes; 1 spoilt file |
| P14, P17, P20 no false or stale alert | held | 151 alerts, beside 28 troubles of hosts. The README's known false pages were not in the load |
| P15 true evidence; P16 more than one probe | held | 562 of 562 probes; no alert named one of 4 faulty switches without a mirror |
| P18 details; P49 a page stands | held | 116 alerts; 124 faults |
| P19 alerted in 10 s | **broken** | 140 of 143. The others took 13.2, 13.7 and 14.0 s (O5); none of them read healthy once its alert was due |
| P48 intervals | held | 115 of 122 on firing, and 102 of 110 once settled. In `together` only 7 of 9 once settled, which the rule for small runs allows |
| P21 one alert, resolved in 60 s | held | 131 faults; 84 resolved, within 58 s |
| P22, P23, P24 order, acknowledgements, lists | held | 379 events; 284 racing requests; 600 lists |
| P25, P26, P27, P47 never wrongly healthy | held | 4,828 readings; 46 in outages |
| P28 sound switches healthy | **broken** | 95% of the undisturbed in `singles` and `stutters`, but 90% in `together`; about one point of that is two switches that the audit puts in maintenance. In `changes` 82%, counting the two meant gaps. The rest held: medians of 90 to 95%; after a gap, the first in 3.6 to 4.3 s, and half by 5.9 s |
| P29 notices | held | 12 of loss or silence, and 6 of routine work. *Earlier:* broken by the demo without root ([N543](bugs/N543.md), partly fixed), which was not run again |
| P30 status | held | 17 failures of probers and analyzers; 1 prober without its fabric; 111 runs of `status` |
| P31 blindness and lost writes page | held | 3 pages for blindness, each on time, and none without an outage; both runs with losses paged. *Earlier:* three of Prometheus's rules. No Alertmanager was slow, as in [N645](bugs/N645.md) |
| P32 maintenance | held | 4 faults, each alerted within 2.7 s of its end |
| P33 a change of maintenance stands | held | 0 wrong of 4,670 readings; 62 plain requests were refused as late |
| P34 webhooks | held | 819 events. No receiver was like those of [N640](bugs/N640.md) |
| P35 Alertmanager | **broken** | 150 pages within 0.8 s, lost alerts that fired again included ([N721](bugs/N721.md)). But after each of 4 losses it kept a lost alert of a mended switch for 33 to 36 s: 205 of 3,322 readings (N915) |
| P36 readers delay no alert | held | 600 readers; 14 events, within 0.3 s. *Earlier:* with S3 hung |
| P37, P50 restores and lost writes | held | 2 of each; 8 lasting faults alerted again within 3.9 s; no ID twice in 3.0 million probes |
| P38 one damaged disk; P39 full ledger; P40 new topology | held | 2 each. Probing resumed within 1.7 s, and the new topology showed within 16.0 s |
| P41 caps | **broken** | 173 of 150 for the fleet in the worst second (N318); at most 480 of 500 for a NIC |
| P42 status codes and bad input | held | 378 wrong requests; 8 commands. *Earlier:* `check` listed every mistake in 21 sets |
| P44 tokens; P45 strangers | held | 150 requests; 19 ports; junk packets. *Earlier:* changed and replayed mail and datagrams |
| P43 demo, tests and deploy steps | not checked | *Earlier:* `make runtime`, `make demo` and the commands beside it ran without root; `make test` and the deploy steps were not run |
| P46 full size | not checked | |

#### Promises that the list lacks

The check at `d36042b` found three in the documents. None was checked anew.

- The shipped Prometheus rules fire for their causes, and for nothing else (runbook). Three of them were seen to, once.
- The console says Live, Blind or Stale, and in the last two draws no switch as healthy (console). Not checked.
- The commands and the Python client go to the next api node when one is dead, paused, cut off or refuses the token (security, `--help`). Checked only by the audit's runs of `status` and `trace`.

#### The rules

A tester found rules that were weaker than their promises, and a second reader judged them. Now every listed probe must be true (P15); there is no grace for P25 or P26; the budget holds in any one second (P41);
`HopsightBlind` comes between 12 and 13 s (P31); Alertmanager has an alert in 2 s and keeps it (P35); racing acknowledgements get one answer (P23); a notice needs a cause in the last 20 s (P29); a new topology may blind for a start
and 5 s (P5); nothing may be lost just after a meant loss (P3); small runs' intervals are checked (P48); and alerts' probes are looked up (P11).

No rule has changed since the check before.

Still weaker than the words: the audit looks for stale news (P20) only in the feed, and not at the pager; it does not run Prometheus's rules; `hosts_overloaded` is not checked; `ambiguous_loss` needs only some recent fault; and no store fails in the middle of another's copy.
A drill cannot cut an analyzer's control network alone, or the path between two nodes.

### Earlier checks

| commit | runs | what broke |
| --- | --- | --- |
| `6bc7522` to `93ca33a` | a tester's six, on 13 or 15 cores (up to 1.5% of probes waited) | 42 held and 2 were not checked. 6 broke: P1, P15 and P16, by one wrong probe of 548 ([N918](bugs/N918.md)); P5 ([N916](bugs/N916.md)); P35 (N915); P41 (N318). All 143 faults were in time, none of 151 alerts was false, and medians were 89 to 96% healthy |
| `aa4ecb1` to `7faba5f` | a tester's five, without `changes`, on 13 cores (up to 11% of probes waited) | 43 held and 2 were not checked. 5 broke: P5 and P19 ([O5](bugs/O5.md)); P28 ([L16](bugs/L16.md), [N546](bugs/N546.md)); P35 ([N721](bugs/N721.md)); P41 (N318). 134 of 135 faults were in time, none of 142 alerts was false, and medians were 91 to 93% healthy |
| `d36042b` | a tester's six, `rollbacks` twice, on 8 cores (in the three large runs, 57 to 66% of probes waited), with scripts for single cases | 37 held, one was checked in part and one not at all. 11 broke: P5, P7, P19 and P28 in the starved runs (O5, [N537](bugs/N537.md)); P1 and P21 ([N542](bugs/N542.md)); P20 ([N720](bugs/N720.md)); P29 ([N543](bugs/N543.md)); P34 ([N519](bugs/N519.md)); P35 (N721); P41 (N318). 138 of 143 faults were in time, none of 151 alerts was false, and medians were 0, 0, 0 and 90% healthy |
| `16b72cd` | a tester's six, on 10 shared cores (in the three large runs, 46 to 54% of probes waited) | 43 held and 2 were not checked. 5 broke: P5 and P19 (O5); P21 ([N535](bugs/N535.md)); P28, when starved; P41 (N318). 141 of 143 faults were in time, and none of 151 alerts was false |
| `73a5a24` | a tester's six, `together` twice, on 8 starved cores (in all but `restores`, 45 to 67% of probes waited), with scripts for single cases | 31 held and 3 were not checked. 8 broke: P1, P29, P31, P34, P35, P41, P42, P50. 8 more broke only when starved: P4, P5, P7, P19, P21, P28, P36, P40. None of 150 alerts was false. From it came [N518](bugs/N518.md) to [N525](bugs/N525.md) |
| `45ee3fd` | the six, on 13 cores with room, and six more around that commit | 9 promises. The cluster did not come back after 17 s without a quorum (P4, P6, P7, P19; N333); O5 (P5); N334 (P1, P29); N332 (P31); N318 (P41). 135 of 143 faults were in time, none of 145 alerts was false, and medians were 90 to 96% healthy. The six more showed [N317](bugs/N317.md) and [N330](bugs/N330.md) |
| `d24d86c` | a tester's four, on 75 switches and 8 busy cores, with scripts for single cases. Four more before them were too starved to count for time | 15 promises, and two more in the letter: P1, P4, P5, P7, P10, P11, P19, P21, P29, P31, P33, P36, P37, P40, P41; P25, P26. 87 of 99 faults were in time, and none of 94 alerts was false. From it came N281, N282, N305 to N310, N317 and N318. One alert took 61.5 s to resolve, which has not come again |
| `76726c8` | the four main runs, and two more | 118 of 126 faults in time (O5, [N94](bugs/N94.md)); false notices ([N95](bugs/N95.md)); a link's direction ([N96](bugs/N96.md)); blindness ([N97](bugs/N97.md)). None of 125 alerts was false. Four wrong readings of maintenance were put down to the audit's client, which was mended; its rule for an outage gained the case of an empty store that returns as a second fails |
| `a73515b` to `951dde3` | eight, nearly all short of CPU | a cursor that skipped outcomes (S14); [N90](bugs/N90.md) to [N93](bugs/N93.md). When starved, up to 21 of 48 faults were late or missed, and outcomes up to 60 s late. No false alert, and nothing lost |

**A second reading of the audit's new rules** found no earlier rule weakened. It found that the audit ignored the drill's own verdict for any run with a change of topology,
which was too wide; that is undone, so `changes` fails until the drill's checks know of those two gaps.

Since this audit, [OUT11](bugs/OUT11.md), the ToR that read healthy ([TRU1](bugs/TRU1.md)) and one `hosts_silent` ([TRU2](bugs/TRU2.md)) have mends, shown on small cases only. The two missing `last_hop_loss` notices are not traced.
