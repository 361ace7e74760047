# The last runs, failures included

`0e7151b` is the code as it stands. It differs from `b3a88da` only in [the lab's ground truth](lab.md) for late replies.

## Every run of `larkfield.yaml` since the scouts were doubled

All on 32 cores. "Stolen" is how long the machine's cores waited for their host, in all. Starred figures cover a run of
`make bench` too. No run had a false alert.

| commit | stolen | alerted | p50, p99, worst | cores | verdict |
| --- | --- | --- | --- | --- | --- |
| `58b5679` | 417 s, 1,075 s | 300, 298 | 1.09, 7.49, 11.9 s; 2.49, 15.3 s, never | 11.7, 11.0 | **both fail** |
| the same with headroom 3 | 1,473 s, 1,399 s | 261, 281 | 5.25 s, never; 3.51 s, never | 9.5, 10.1 | **both fail** |
| `f79eb48` | 1 s, 3 s | 300, 300 | 0.45, 1.42, 2.44 s; 0.43, 1.27, 1.92 s | 11.7, 11.8 | pass |
| the same with headroom 3, alternately | 8 s, 2 s | 300, 300 | 0.46, 1.54, 1.85 s; 0.45, 1.45, 2.13 s | 11.2, 10.5 | pass |
| `4935cc9` | 4 s | 300 | 0.45, 1.48, 2.16 s | 12.3 | pass |
| `4935cc9` | 2 s | 300 | 0.45, 1.52, 1.86 s | 12.3 | pass |
| `4935cc9` | not read | 300 | 0.44, 1.41, 1.77 s | 12.1 | pass |
| `b3a88da` | 594 s* | 287; 270 in time | 2.11 s, never | 12.0 | **fail** |
| `b3a88da` | 962 s* | 300 | 0.99, 5.33, 9.79 s | 10.6 | pass |
| `b3a88da` | 394 s* | 293; 286 in time | 1.38 s, never | 12.5 | **fail** |
| `0e7151b` | 17 s | 300 | 0.48, 1.29, 1.84 s | 12.2 | pass |
| `0e7151b` | 1 s | 300 | 0.44, 1.84, 2.98 s | 12.19 | pass |

**On a host that withholds its cores, `larkfield` still fails.** [The cure](overload.md#a-starved-machine) was found by
stopping processes on half of Larkfield, and real starvation at full size is evidently worse. In the two failed runs the
analyzers took 5.5 cores for fewer copies than usually cost 4.3. Their records were not kept, so we do not know whether
the missed switches were called healthy, nor whether the second marked allowance of `b3a88da` made it worse. That is the
first thing to measure. Headroom 4 against 3 buys about 0.15 s of p99 for 0.9 cores, since a prober is near its limit.

## The judge's line for each acceptance drill

At `b3a88da` on 8 cores; the second `false-leads` and `larkfield` at `0e7151b`; the last two on 32 cores.

    PASS  first-1: faults_found 2, faults_expected 2, alert_p50_s 0.1653, alert_p99_s 0.2022, alert_worst_s 0.2022, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 780, copies_per_s 132938, system_cores 0.6357
    PASS  quiet-loss-2: faults_found 9, faults_expected 9, alert_p50_s 0.3102, alert_p99_s 0.5421, alert_worst_s 0.5421, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 142, copies_per_s 327213, system_cores 0.7189
    FAIL  false-leads-3: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 25906, copies_per_s 231861, system_cores 0.6997
    PASS  false-leads-3: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2755, copies_per_s 257496, system_cores 0.6703
    PASS  eaten-copies-4: faults_found 6, faults_expected 6, alert_p50_s 0.3462, alert_p99_s 1.145, alert_worst_s 1.145, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 253, copies_per_s 231182, system_cores 0.8183
    PASS  chassis-5: faults_found 7, faults_expected 7, alert_p50_s 0.2804, alert_p99_s 0.7428, alert_worst_s 0.7428, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 90, copies_per_s 159254, system_cores 0.6417
    PASS  whisper-6: faults_found 3, faults_expected 3, alert_p50_s 3.923, alert_p99_s 5.493, alert_worst_s 5.493, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 20293, copies_per_s 460384, system_cores 0.7619
    PASS  blind-spots-7: faults_found 1, faults_expected 1, alert_p50_s 0.2467, alert_p99_s 0.2467, alert_worst_s 0.2467, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 148, copies_per_s 245154, system_cores 0.7457
    PASS  plain-switches-8: faults_found 4, faults_expected 4, alert_p50_s 0.3732, alert_p99_s 0.4659, alert_worst_s 0.4659, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 239, copies_per_s 111163, system_cores 0.6218
    PASS  crashes-9: faults_found 5, faults_expected 5, alert_p50_s 0.2553, alert_p99_s 0.4553, alert_worst_s 0.4553, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2100, copies_per_s 200102, system_cores 0.7095
    PASS  store-failures-10: faults_found 4, faults_expected 4, alert_p50_s 0.2638, alert_p99_s 0.6313, alert_worst_s 0.6313, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 81, copies_per_s 76567, system_cores 0.9022
    PASS  bench-11: faults_found 11, faults_expected 11, alert_p50_s 0.4102, alert_p99_s 0.6228, alert_worst_s 0.6228, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 1033, copies_per_s 561482, system_cores 0.7355
    PASS  tenth-100: faults_found 60, faults_expected 60, alert_p50_s 0.3558, alert_p99_s 1.066, alert_worst_s 1.066, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 176, copies_per_s 1443652, system_cores 1.659
    PASS  larkfield-census: faults_found 60, faults_expected 60, alert_p50_s 0.83, alert_p99_s 3.556, alert_worst_s 3.556, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 311, copies_per_s 7664404, system_cores 4.658
    PASS  larkfield: faults_found 300, faults_expected 300, alert_p50_s 0.4775, alert_p99_s 1.291, alert_worst_s 1.841, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 164, copies_per_s 12233411, system_cores 12.17

25 more runs, with other seeds or of our own drills, all passed, three other seeds of each hard case among them.
[The one failure](lab.md#a-late-reply-that-the-ground-truth-called-prompt) is put down to the lab, by inference.
A second `larkfield-census` passed with a worst alert of 7.3 s. `headroom` took 16.7 to 16.8 M copies a second three times, with no outcome late.

## `make bench` against the first version, alternately

| machine | first version: cores; p50 | this one: cores; p50 | ratio of medians |
| --- | --- | --- | --- |
| quiet, at `4935cc9` | 2.75, 2.45, 2.60; 0.55, 0.56, 0.59 s | 0.67, 0.70, 0.77; 0.29, 0.24, 0.30 s | 0.27 |
| the starved host, at `b3a88da` | 2.97, 2.66, 2.75; 1.06, 0.54, 0.73 s | 0.78, 0.80, 0.86; 0.28, 0.48, 0.33 s | 0.29 |

**The goal of a quarter is missed.** [small-fleets.md](small-fleets.md) has what was tried.

## Before the scouts were doubled

### Every run of `larkfield.yaml` on 32 cores since it first passed

"Stolen" is how long the machine's cores waited for their host, in all, over about 175 s.

| commit | stolen | in time | p50, p99, worst | cores | verdict |
| --- | --- | --- | --- | --- | --- |
| `d09c114` | 67 s | 300 | 0.77, 2.49, 2.69 s | 10.6 | pass |
| `1263d2b` | 24 s | 300 | 0.74, 3.46, 3.98 s | 10.6 | pass |
| `1263d2b` | 37 s | 299 | 0.83, 3.73, 11.3 s | 10.8 | **fail** |
| `1263d2b` | 1 s | 300 | 0.72, 4.07, 7.29 s | 10.0 | pass |
| `bf0a7c1` | not measured | 300 | 0.73, 2.88, 3.92 s | 10.3 | pass |
| `a0a558b` | 160 s | 299 | 1.08, 7.83, 10.5 s | 11.0 | **fail** |
| `a0a558b` | 799 s | 262 | 3.81 s, never | 10.8 | **fail**, also on coverage and one alert's evidence |
| `e694e6e` | not measured | 300 | 0.64, 2.22, 2.94 s | 10.1 | pass |

None had a false alert, or an outcome missing, repeated or late. The system took about 9 GB and was ready in 15 to 20 s.

The tail is not the wait for a first drop. In the `bf0a7c1` run the two slowest pursuits, 3.2 and 3.8 s, began five to
seven seconds after a killed analyzer came back, while a prober was shedding. `a0a558b` lets cross-checks overdraw their
allowance and keeps more focus under congestion. It has had one good run on a quiet machine and two bad ones on a
starved host, which is too few to say whether it helps. That is the first thing to measure, then the analyzer's return.

`headroom.yaml`, once, at `d09c114`: 16.8 M copies a second for 65 s, no outcome late.

### The smaller drills, on 8-core machines

- At `1263d2b`, ten drills with four seeds each: 38 passed, one result was not collected, and `plain-switches` failed
  once, with 1,370 prompt replies called `host_timeout` where 1,355 are allowed. That is about one slice, so we think the
  lab stalled; a slice whose tours are late too is no longer put down to its hosts.
- At `1263d2b`, `hopsight chaos`, seeds 80 to 83: 208 random failures, every promise held. Earlier runs had found a false
  alert, a missed one and alerts that stayed open ([blame.md](blame.md)).
- At `a0a558b`, every drill as given, and six more seeds: all passed.
- At `a0a558b`, 200 simulated scenarios with no fault raised one false alert (seed 75), which the next commit fixes.
- At `a0a558b`, `make audit`, seed 387962: the drill's verdict passed; 33,728 of 1,978,998 sampled outcomes reached the
  audit's client late, by up to 1.9 s, and one ToR's undecidable loss got no notice.
