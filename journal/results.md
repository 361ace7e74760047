# The last runs, failures included

## The acceptance drills at `d7eea17f`

The judge's lines. Each ran once with seed 9501, two at a time on 8 cores. All 21 passed. `congestion` and `tight-limits` had failed on that seed before their mends, so for them it is not a new one.
The larger drills ran at earlier commits: `tenth`, `half-production`, `larkfield` and `larkfield-census` [passed](even-sending.md); [`larkfield-production`](scoreboard.md) and [`million`](million.md) fail.
`larkfield-day` last ran, and passed, [before 2a57ba4d](one-machine.md).

    PASS  bench: faults_found 11, faults_expected 11, alert_p50_s 0.9019, alert_p99_s 2.959, alert_worst_s 2.959, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 4, probes_per_s 538408, copies_per_s 1473137, system_cores 2.004
    PASS  blind-spots: faults_found 1, faults_expected 1, alert_p50_s 0.9539, alert_p99_s 0.9539, alert_worst_s 0.9539, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 47, probes_per_s 269734, copies_per_s 1381792, system_cores 2.028
    PASS  cables: faults_found 11, faults_expected 11, alert_p50_s 0.7091, alert_p99_s 2.038, alert_worst_s 2.038, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 207, probes_per_s 248591, copies_per_s 1219778, system_cores 1.883
    PASS  chassis: faults_found 7, faults_expected 7, alert_p50_s 0.776, alert_p99_s 1.248, alert_worst_s 1.248, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 24, probes_per_s 228185, copies_per_s 1099782, system_cores 1.816
    PASS  congestion: faults_found 5, faults_expected 5, alert_p50_s 1.341, alert_p99_s 4.157, alert_worst_s 4.157, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 9, probes_per_s 343489, copies_per_s 2283076, system_cores 1.964
    PASS  crashes: faults_found 5, faults_expected 5, alert_p50_s 0.8808, alert_p99_s 2.177, alert_worst_s 2.177, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 8, probes_per_s 188686, copies_per_s 628007, system_cores 1.428
    PASS  eaten-copies: faults_found 6, faults_expected 6, alert_p50_s 0.8103, alert_p99_s 1.339, alert_worst_s 1.339, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2767, probes_per_s 291594, copies_per_s 1637897, system_cores 2.331
    PASS  false-all-clear: faults_found 2, faults_expected 2, alert_p50_s 0.6749, alert_p99_s 0.6749, alert_worst_s 0.6749, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 0, probes_per_s 211510, copies_per_s 860227, system_cores 1.54
    PASS  false-leads: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 1045, probes_per_s 208611, copies_per_s 958402, system_cores 1.68
    PASS  first: faults_found 2, faults_expected 2, alert_p50_s 0.8031, alert_p99_s 1.405, alert_worst_s 1.405, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 0, probes_per_s 76398, copies_per_s 357297, system_cores 1.348
    PASS  long-absence: faults_found 6, faults_expected 6, alert_p50_s 1.568, alert_p99_s 3.53, alert_worst_s 3.53, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 5, probes_per_s 205848, copies_per_s 669888, system_cores 1.439
    PASS  plain-switches: faults_found 4, faults_expected 4, alert_p50_s 0.9758, alert_p99_s 1.079, alert_worst_s 1.079, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 8, probes_per_s 195386, copies_per_s 481197, system_cores 1.492
    PASS  queues-and-bits: faults_found 11, faults_expected 11, alert_p50_s 1.324, alert_p99_s 9.727, alert_worst_s 9.727, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 7, probes_per_s 458955, copies_per_s 2170719, system_cores 2.098
    PASS  quiet-loss: faults_found 9, faults_expected 9, alert_p50_s 0.8732, alert_p99_s 1.835, alert_worst_s 1.835, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 24, probes_per_s 232059, copies_per_s 944926, system_cores 1.571
    PASS  routine-and-faults: faults_found 8, faults_expected 8, alert_p50_s 0.7566, alert_p99_s 1.876, alert_worst_s 1.876, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 7, probes_per_s 289674, copies_per_s 1534385, system_cores 2.04
    PASS  routine: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2, probes_per_s 239529, copies_per_s 1155182, system_cores 1.865
    PASS  store-failures: faults_found 4, faults_expected 4, alert_p50_s 0.6974, alert_p99_s 0.9566, alert_worst_s 0.9566, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 16, probes_per_s 166207, copies_per_s 510869, system_cores 1.347
    PASS  tenth-production: faults_found 60, faults_expected 60, alert_p50_s 1.596, alert_p99_s 3.886, alert_worst_s 3.886, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 3, probes_per_s 7797936, copies_per_s 3154712, system_cores 4.069
    PASS  three-a-second: faults_found 4, faults_expected 4, alert_p50_s 2.26, alert_p99_s 4.303, alert_worst_s 4.303, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2, probes_per_s 1901, copies_per_s 22287, system_cores 0.8223
    PASS  tight-limits: faults_found 6, faults_expected 6, alert_p50_s 2.427, alert_p99_s 4.342, alert_worst_s 4.342, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 7, probes_per_s 189453, copies_per_s 464235, system_cores 1.591
    PASS  whisper: faults_found 3, faults_expected 3, alert_p50_s 10.99, alert_p99_s 52.11, alert_worst_s 52.11, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 29, probes_per_s 210308, copies_per_s 847813, system_cores 1.792

## The small acceptance drills at `fe02a384`

The judge's lines. Each ran once with the unused seed 9501, two at a time on 8 cores. 18 of 20 passed, and none had a false alert.
The two that failed each had one late page. Both causes were worked on afterwards: [policers](scarce-probes.md), and [outages beside full queues](closing-the-list.md).

    FAIL  tight-limits: faults_found 5, faults_expected 6, alert_p50_s 3.378, alert_p99_s 12.59, alert_worst_s 12.59, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 3, probes_per_s 195930, copies_per_s 493988, system_cores 2.17
    PASS  three-a-second: faults_found 4, faults_expected 4, alert_p50_s 2.855, alert_p99_s 5.911, alert_worst_s 5.911, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 1, probes_per_s 1901, copies_per_s 22380, system_cores 0.9906
    PASS  whisper: faults_found 3, faults_expected 3, alert_p50_s 14.46, alert_p99_s 35.88, alert_worst_s 35.88, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 21, probes_per_s 222300, copies_per_s 998207, system_cores 2.161
    PASS  cables: faults_found 11, faults_expected 11, alert_p50_s 0.7228, alert_p99_s 1.342, alert_worst_s 1.342, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 124, probes_per_s 238142, copies_per_s 1142314, system_cores 2.066
    PASS  routine: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 10, probes_per_s 244134, copies_per_s 1228781, system_cores 2.41
    PASS  crashes: faults_found 5, faults_expected 5, alert_p50_s 0.8691, alert_p99_s 1.278, alert_worst_s 1.278, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 20, probes_per_s 198926, copies_per_s 740850, system_cores 1.604
    PASS  routine-and-faults: faults_found 8, faults_expected 8, alert_p50_s 0.8343, alert_p99_s 2.001, alert_worst_s 2.001, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 6, probes_per_s 291274, copies_per_s 1673512, system_cores 2.496
    PASS  long-absence: faults_found 6, faults_expected 6, alert_p50_s 0.8483, alert_p99_s 3.745, alert_worst_s 3.745, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 5, probes_per_s 217502, copies_per_s 906871, system_cores 1.773
    FAIL  congestion: faults_found 4, faults_expected 5, alert_p50_s 1.442, alert_p99_s 15.22, alert_worst_s 15.22, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 4, probes_per_s 266002, copies_per_s 1839116, system_cores 2.163
    PASS  queues-and-bits: faults_found 11, faults_expected 11, alert_p50_s 1.414, alert_p99_s 11.34, alert_worst_s 11.34, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 19, probes_per_s 391189, copies_per_s 2245381, system_cores 2.615
    PASS  blind-spots: faults_found 1, faults_expected 1, alert_p50_s 0.9, alert_p99_s 0.9, alert_worst_s 0.9, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 67, probes_per_s 249496, copies_per_s 1354589, system_cores 2.361
    PASS  chassis: faults_found 7, faults_expected 7, alert_p50_s 0.5741, alert_p99_s 1.388, alert_worst_s 1.388, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 36, probes_per_s 193360, copies_per_s 903201, system_cores 2.006
    PASS  eaten-copies: faults_found 6, faults_expected 6, alert_p50_s 0.7267, alert_p99_s 0.9448, alert_worst_s 0.9448, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 2499, probes_per_s 272573, copies_per_s 1676758, system_cores 2.602
    PASS  false-leads: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 1635, probes_per_s 190428, copies_per_s 1006700, system_cores 1.958
    PASS  quiet-loss: faults_found 9, faults_expected 9, alert_p50_s 0.8664, alert_p99_s 2.819, alert_worst_s 2.819, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 23, probes_per_s 203371, copies_per_s 1087313, system_cores 1.945
    PASS  plain-switches: faults_found 4, faults_expected 4, alert_p50_s 1.085, alert_p99_s 1.097, alert_worst_s 1.097, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 15, probes_per_s 161078, copies_per_s 477343, system_cores 1.717
    PASS  false-all-clear: faults_found 2, faults_expected 2, alert_p50_s 0.7187, alert_p99_s 0.7187, alert_worst_s 0.7187, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 0, probes_per_s 213158, copies_per_s 947144, system_cores 1.56
    PASS  bench: faults_found 11, faults_expected 11, alert_p50_s 0.9749, alert_p99_s 1.874, alert_worst_s 1.874, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 6, probes_per_s 510885, copies_per_s 1628366, system_cores 2.229
    PASS  store-failures: faults_found 4, faults_expected 4, alert_p50_s 0.6309, alert_p99_s 1.265, alert_worst_s 1.265, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 12, probes_per_s 161533, copies_per_s 461003, system_cores 1.504
    PASS  first: faults_found 2, faults_expected 2, alert_p50_s 0.8057, alert_p99_s 1.594, alert_worst_s 1.594, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 0, probes_per_s 78839, copies_per_s 406695, system_cores 1.339

## The small acceptance drills at `cde8a70`

Each once, four at a time on 8 cores each; a drill passes only if its own checks and the judge's do. 15 of 19 passed, and none had a false alert.
For the first five minutes the test suite ran on the same cores. `bench`, the two `tenth` drills, `larkfield-census` and `larkfield-production` were not run; [X13](bugs/X13.md) has `larkfield`.

    PASS blind-spots seed 7: 1 of 1 faults alerted, 0 false; system 3.32 cores; time to alert p50 0.97 s, p99 0.97 s, worst 0.97 s
    FAIL cables seed 24: 10 of 10 faults alerted, 0 false; system 2.45 cores; time to alert p50 0.94 s, p99 2.11 s, worst 2.11 s
    PASS chassis seed 5: 7 of 7 faults alerted, 0 false; system 2.45 cores; time to alert p50 0.50 s, p99 1.75 s, worst 1.75 s
    FAIL congestion seed 25: 5 of 5 faults alerted, 0 false; system 3.51 cores; time to alert p50 0.94 s, p99 10.03 s, worst 10.03 s
    PASS crashes seed 9: 5 of 5 faults alerted, 0 false; system 1.69 cores; time to alert p50 0.94 s, p99 1.02 s, worst 1.02 s
    PASS eaten-copies seed 4: 6 of 6 faults alerted, 0 false; system 3.62 cores; time to alert p50 0.74 s, p99 1.22 s, worst 1.22 s
    PASS false-all-clear seed 880411: 1 of 1 faults alerted, 0 false; system 2.22 cores; time to alert p50 0.69 s, p99 0.69 s, worst 0.69 s
    PASS false-leads seed 3: 0 of 0 faults alerted, 0 false; system 2.84 cores; time to alert p50 -, p99 -, worst -
    PASS first seed 1: 2 of 2 faults alerted, 0 false; system 2.15 cores; time to alert p50 0.64 s, p99 1.12 s, worst 1.12 s
    PASS long-absence seed 920533: 5 of 5 faults alerted, 0 false; system 2.51 cores; time to alert p50 0.87 s, p99 3.49 s, worst 3.49 s
    PASS plain-switches seed 8: 4 of 4 faults alerted, 0 false; system 2.48 cores; time to alert p50 0.80 s, p99 1.40 s, worst 1.40 s
    PASS queues-and-bits seed 23: 11 of 11 faults alerted, 0 false; system 3.73 cores; time to alert p50 1.67 s, p99 8.54 s, worst 8.54 s
    PASS quiet-loss seed 2: 9 of 9 faults alerted, 0 false; system 2.22 cores; time to alert p50 0.89 s, p99 1.49 s, worst 1.49 s
    PASS routine seed 21: 0 of 0 faults alerted, 0 false; system 3.65 cores; time to alert p50 -, p99 -, worst -
    PASS routine-and-faults seed 22: 8 of 8 faults alerted, 0 false; system 3.60 cores; time to alert p50 0.75 s, p99 1.77 s, worst 1.77 s
    PASS store-failures seed 10: 4 of 4 faults alerted, 0 false; system 1.69 cores; time to alert p50 0.74 s, p99 1.00 s, worst 1.00 s
    FAIL three-a-second seed 27: 4 of 4 faults alerted, 0 false; system 1.06 cores; time to alert p50 4.75 s, p99 10.38 s, worst 10.38 s
    PASS tight-limits seed 26: 6 of 6 faults alerted, 0 false; system 2.76 cores; time to alert p50 4.14 s, p99 4.50 s, worst 4.50 s
    FAIL whisper seed 6: 3 of 3 faults alerted, 0 false; system 2.19 cores; time to alert p50 16.33 s, p99 16.82 s, worst 16.82 s

- `cables` and `whisper`: 22% and 11% of the readings of undisturbed switches were `partial` ([L16](bugs/L16.md)). Both ran beside the tests; whether that was the cause is not known.
- `congestion`: loss in outages of 2 ms took 10.03 s ([N116](bugs/N116.md) is the nearest known bug). The drill's own check also took two warnings, for two congested ToRs of one event, for one link alerted twice.
- `three-a-second`: under its probe budget, one loss of 5% took 10.4 s. Neither lateness was traced.

## Earlier runs

> The runs at `8a62e9b` are of a localizer that has been replaced: see [deciding.md](deciding.md).

All are of the code at `8a62e9b`, each run once. No campaign's seeds had been used before.

## The judge's line for each acceptance drill

On 8 cores. `larkfield-production` and `larkfield-census` were not run. `tenth-production` was run only a few commits
earlier, and failed: 57 of 60 in time, worst 16.6 s, 21% of switches `partial`, no false alert.

    bench: PASS found 11, expected 11, p50_s 1.213, p99_s 3.55, worst_s 3.55, false_alerts 0, cores 2.612
    blind-spots: PASS found 1, expected 1, p50_s 1.195, p99_s 1.195, worst_s 1.195, false_alerts 0, cores 1.984
    cables: PASS found 11, expected 11, p50_s 0.8877, p99_s 1.653, worst_s 1.653, false_alerts 0, cores 1.434
    chassis: PASS found 7, expected 7, p50_s 0.5898, p99_s 1.482, worst_s 1.482, false_alerts 0, cores 1.724
    congestion: FAIL found 5, expected 5, p50_s 1.087, p99_s 2.962, worst_s 2.962, false_alerts 1, cores 1.82
      FAIL  no_false_alerts        firing 7, false 1, problems 1, such_as ['tor-1-0 at 27.4']
    crashes: PASS found 5, expected 5, p50_s 0.9105, p99_s 1.539, worst_s 1.539, false_alerts 0, cores 1.638
    crashes seed 9101: PASS found 5, expected 5, p50_s 1.256, p99_s 1.529, worst_s 1.529, false_alerts 0, cores 1.426
    crashes seed 9102: PASS found 5, expected 5, p50_s 1.165, p99_s 1.606, worst_s 1.606, false_alerts 0, cores 1.35
    crashes seed 9103: PASS found 5, expected 5, p50_s 1.174, p99_s 1.621, worst_s 1.621, false_alerts 0, cores 1.319
    eaten-copies: PASS found 6, expected 6, p50_s 0.9092, p99_s 1.822, worst_s 1.822, false_alerts 0, cores 2.053
    false-all-clear: PASS found 2, expected 2, p50_s 0.3577, p99_s 0.3577, worst_s 0.3577, false_alerts 0, cores 1.196
    false-all-clear seed 9101: PASS found 2, expected 2, p50_s 0.3347, p99_s 0.3347, worst_s 0.3347, false_alerts 0, cores 1.635
    false-all-clear seed 9102: PASS found 2, expected 2, p50_s 0.396, p99_s 0.396, worst_s 0.396, false_alerts 0, cores 1.572
    false-all-clear seed 9103: PASS found 2, expected 2, p50_s 0.4116, p99_s 0.4116, worst_s 0.4116, false_alerts 0, cores 1.847
    false-leads: PASS found 0, expected 0, p50_s None, p99_s None, worst_s None, false_alerts 0, cores 1.833
    first: PASS found 2, expected 2, p50_s 0.9356, p99_s 3.263, worst_s 3.263, false_alerts 0, cores 1.626
    long-absence: PASS found 6, expected 6, p50_s 1.973, p99_s 3.603, worst_s 3.603, false_alerts 0, cores 1.893
    long-absence seed 9101: PASS found 6, expected 6, p50_s 2.804, p99_s 3.293, worst_s 3.293, false_alerts 0, cores 1.601
    long-absence seed 9102: PASS found 6, expected 6, p50_s 1.531, p99_s 3.624, worst_s 3.624, false_alerts 0, cores 1.576
    long-absence seed 9103: PASS found 6, expected 6, p50_s 3.251, p99_s 3.364, worst_s 3.364, false_alerts 0, cores 1.231
    plain-switches: PASS found 4, expected 4, p50_s 0.8655, p99_s 2.637, worst_s 2.637, false_alerts 0, cores 1.467
    queues-and-bits: PASS found 11, expected 11, p50_s 1.596, p99_s 10.71, worst_s 10.71, false_alerts 0, cores 2.186
    quiet-loss: PASS found 9, expected 9, p50_s 0.9568, p99_s 1.838, worst_s 1.838, false_alerts 0, cores 1.721
    routine: PASS found 0, expected 0, p50_s None, p99_s None, worst_s None, false_alerts 0, cores 2.013
    routine-and-faults: PASS found 8, expected 8, p50_s 0.9422, p99_s 1.598, worst_s 1.598, false_alerts 0, cores 2.369
    store-failures: PASS found 4, expected 4, p50_s 0.963, p99_s 1.301, worst_s 1.301, false_alerts 0, cores 1.684
    store-failures seed 9101: PASS found 4, expected 4, p50_s 0.9464, p99_s 1.008, worst_s 1.008, false_alerts 0, cores 1.534
    store-failures seed 9102: PASS found 4, expected 4, p50_s 0.8183, p99_s 0.9228, worst_s 0.9228, false_alerts 0, cores 1.404
    store-failures seed 9103: PASS found 4, expected 4, p50_s 1.351, p99_s 1.905, worst_s 1.905, false_alerts 0, cores 1.601
    three-a-second: PASS found 4, expected 4, p50_s 0.9642, p99_s 1.982, worst_s 1.982, false_alerts 0, cores 0.7966
    tight-limits: FAIL found 5, expected 6, p50_s 4.481, p99_s 13.57, worst_s 13.57, false_alerts 0, cores 2.082
      FAIL  outcomes_true          wrong 336, marked network_blamed 336 (limit 259)
      FAIL  alerts_in_time       found 5, expected 6, p50_s 4.481, p99_s 13.57, worst_s 13.57, problems 1, such_as ['event 4 on tor-0-1: after 13.6 s']
      FAIL  healthy_when_quiet     switch_readings 3045, faulty 0.0, unobserved 0.0, partial 0.2227, problems 3, such_as ['the fabric', 'the spine tier', 't
    whisper: PASS found 3, expected 3, p50_s 17.21, p99_s 28.37, worst_s 28.37, false_alerts 0, cores 1.675

On 32 cores:

    FAIL  alerts_in_time         found 299, expected 300, p50_s 3.169, p99_s 7.248, worst_s 12.59, problems 1, such_as ['event 173 on tor-62-35: after 12.6 s']
    FAIL  no_false_all_clear     problems 1, such_as ['tor-62-35 at 67.7']
    FAIL  larkfield: faults_found 299, faults_expected 300, alert_p50_s 3.169, alert_p99_s 7.248, alert_worst_s 12.59, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 20, probes_per_s 16509456, copies_per_s 12664527, system_cores 15.21
    PASS  tenth: faults_found 60, faults_expected 60, alert_p50_s 1.833, alert_p99_s 3.491, alert_worst_s 3.491, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 58, probes_per_s 3529004, copies_per_s 3037820, system_cores 3.858

In the simulator, with seed 9101, 16 of the 18 small drills passed. `tight-limits` failed, and `long-absence` had two
false `unobserved_loss` notices that lasted for one reading.

## Campaigns, in the simulator

`hopsight campaign production --seed 71000 --runs 96`, of which 95 ended in the time allowed:

                        due  in time              p50     p99   worst  read healthy
    across               38       23   60.53%  3.46 s   never   never             2
    blackhole           156       94   60.26%  6.16 s   never   never             6
    burst_ms            136       94   69.12%  2.47 s   never   never             3
    chip                 48       40   83.33%  0.93 s   never   never             2
    corruption          113      103   91.15%  1.01 s   never   never             3
    eats_mirror         134      111   82.84%  1.98 s   never   never             4
    flapping             58       53   91.38%  0.54 s   never   never             0
    host port            69       47   68.12%  5.68 s   never   never             0
    link                 82       66   80.49%  2.45 s   never   never             1
    min_bytes           118       87   73.73%  3.61 s   never   never             7
    per_bytes           133      103   77.44%  3.34 s   never   never             2
    plain               217      181   83.41%  1.84 s   never   never             1
    queue               229      183   79.91%  2.11 s   never   never             4
    switch_down          71       70   98.59%  0.83 s 12.18 s 12.18 s             0
    all but ports      1533     1208   78.80%  2.13 s   never   never            35
    links and ports named as such: 118 of 151 (78.15%)
    sound switches named: 95; false alert events of any sort: 156
    failed alerts_in_time: 347 times, in 78 scenarios
    failed alert_evidence: 194 times, in 47 scenarios
    failed no_false_alerts: 156 times, in 40 scenarios
    failed no_needless_pages: 133 times, in 37 scenarios
    failed no_host_alerts: 108 times, in 27 scenarios
    failed notices_true: 68 times, in 36 scenarios
    failed healthy_when_quiet: 67 times, in 50 scenarios
    failed overdue_never_healthy: 35 times, in 21 scenarios
    failed no_false_all_clear: 13 times, in 12 scenarios
    failed never_falsely_healthy: 9 times, in 8 scenarios
    failed alerts_precise: 7 times, in 6 scenarios
    failed alert_kinds_true: 6 times, in 5 scenarios
    failed nic_cap_kept: 6 times, in 6 scenarios
    failed no_stale_alerts: 4 times, in 3 scenarios
    failed notices_in_time: 2 times, in 2 scenarios
    failed alerts_resolve: 2 times, in 2 scenarios
    failed outcomes_true: 1 times, in 1 scenarios
    failed outcomes_decided: 1 times, in 1 scenarios
    failed faults_bit: 1 times, in 1 scenarios
    5 of 95 scenarios passed every check

`hopsight campaign innocent --seed 71000 --runs 48`:

    sound switches named: 12; false alert events of any sort: 15
    failed notices_true: 26 times, in 11 scenarios
    failed notices_in_time: 17 times, in 8 scenarios
    failed no_false_alerts: 15 times, in 5 scenarios
    failed no_host_alerts: 15 times, in 5 scenarios
    failed alert_evidence: 14 times, in 4 scenarios
    failed no_needless_pages: 13 times, in 4 scenarios
    failed healthy_when_quiet: 4 times, in 4 scenarios
    failed outcomes_true: 2 times, in 2 scenarios
    failed nic_cap_kept: 1 times, in 1 scenarios
    25 of 48 scenarios passed every check

`hopsight campaign links --seed 71000 --runs 24`:

                        due  in time              p50     p99   worst  read healthy
    host port           114       80   70.18%  4.67 s   never   never             0
    link                102       88   86.27%  2.03 s   never   never             0
    all but ports       102       88   86.27%  2.03 s   never   never             0
    links and ports named as such: 197 of 216 (91.20%)
    sound switches named: 10; false alert events of any sort: 12
    failed alerts_in_time: 48 times, in 16 scenarios
    failed notices_true: 21 times, in 7 scenarios
    failed alert_evidence: 18 times, in 8 scenarios
    failed no_false_alerts: 12 times, in 6 scenarios
    failed no_needless_pages: 11 times, in 6 scenarios
    failed healthy_when_quiet: 10 times, in 8 scenarios
    failed no_host_alerts: 7 times, in 4 scenarios
    failed outcomes_true: 5 times, in 5 scenarios
    failed alerts_precise: 2 times, in 1 scenarios
    failed notices_in_time: 2 times, in 2 scenarios
    failed nic_cap_kept: 1 times, in 1 scenarios
    failed no_false_all_clear: 1 times, in 1 scenarios
    7 of 24 scenarios passed every check

`hopsight campaign whisper --seed 71000 --runs 6`:

                        due  in time              p50     p99   worst  read healthy
    across                7        4   57.14% 54.45 s   never   never             0
    eats_mirror          23       15   65.22% 25.61 s   never   never             0
    plain                33       19   57.58% 41.33 s   never   never             0
    all but ports        63       38   60.32% 36.04 s   never   never             0
    sound switches named: 1; false alert events of any sort: 1
    failed alerts_in_time: 25 times, in 5 scenarios
    failed no_false_alerts: 1 times, in 1 scenarios
    failed alert_evidence: 1 times, in 1 scenarios
    failed no_host_alerts: 1 times, in 1 scenarios
    failed healthy_when_quiet: 1 times, in 1 scenarios
    1 of 6 scenarios passed every check

`hopsight campaign failures --seed 81000 --runs 96`, of which 95 ended in the time allowed:

                        due  in time              p50     p99   worst  read healthy
    across                8        8  100.00%  1.85 s 17.49 s 17.49 s             0
    eats_mirror         123       70   56.91%  5.69 s   never   never             6
    plain               173      173  100.00%  0.71 s 22.15 s 37.17 s             0
    all but ports       304      251   82.57%  1.49 s   never   never             6
    failures of the system's own machines: 12059
    sound switches named: 19; false alert events of any sort: 24
    failed notices_true: 71 times, in 41 scenarios
    failed alerts_in_time: 53 times, in 29 scenarios
    failed healthy_when_quiet: 28 times, in 25 scenarios
    failed no_false_alerts: 24 times, in 15 scenarios
    failed no_needless_pages: 14 times, in 12 scenarios
    failed alert_evidence: 10 times, in 9 scenarios
    failed overdue_never_healthy: 6 times, in 5 scenarios
    failed no_stale_alerts: 3 times, in 2 scenarios
    failed alerts_resolve: 3 times, in 2 scenarios
    failed faults_bit: 1 times, in 1 scenarios
    failed no_host_alerts: 1 times, in 1 scenarios
    failed nic_cap_kept: 1 times, in 1 scenarios
    37 of 95 scenarios passed every check

With the rule that only probed time counts towards resolving taken out, 23 runs of `failures` from seed 83000 found
that bug three times (`no_blind_all_clear`). With the alert writer's fix taken out, 40 runs from seed 82000 did not find that
one: their only stale alert was of a kind that also comes with the fix in. Under the first method the campaign found both.

## The first method, for comparison

These were judged by the rules of its time, in a lab without production conditions.

`3c33846` was its last commit to be measured. It differs from `b74e0a8` in two rules of coverage, and that from `91e2aa2` in three more, in
an alert's direction and in the lab's tidying up. None of those bears on how a fault is pursued.

### The judge's line for each acceptance drill

At `3c33846`, on 8 cores; the last two on 32, of which the host withheld up to three for `larkfield`.

    PASS  first-1: faults_found 2, faults_expected 2, alert_p50_s 0.4749, alert_p99_s 0.7952, alert_worst_s 0.7952, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 797, copies_per_s 140291, system_cores 0.511
    PASS  quiet-loss-2: faults_found 9, faults_expected 9, alert_p50_s 0.3333, alert_p99_s 0.7919, alert_worst_s 0.7919, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 52, copies_per_s 413888, system_cores 0.5276
    PASS  false-leads-3: faults_found 0, faults_expected 0, alert_p50_s None, alert_p99_s None, alert_worst_s None, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 858, copies_per_s 179055, system_cores 0.4046
    PASS  eaten-copies-4: faults_found 6, faults_expected 6, alert_p50_s 0.2673, alert_p99_s 1.078, alert_worst_s 1.078, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 393, copies_per_s 280665, system_cores 0.5056
    PASS  chassis-5: faults_found 7, faults_expected 7, alert_p50_s 0.2987, alert_p99_s 1.003, alert_worst_s 1.003, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 70, copies_per_s 179242, system_cores 0.3841
    PASS  whisper-6: faults_found 3, faults_expected 3, alert_p50_s 2.925, alert_p99_s 4.378, alert_worst_s 4.378, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 14226, copies_per_s 447249, system_cores 0.4892
    PASS  blind-spots-7: faults_found 1, faults_expected 1, alert_p50_s 0.2639, alert_p99_s 0.2639, alert_worst_s 0.2639, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 46, copies_per_s 293132, system_cores 0.5301
    PASS  plain-switches-8: faults_found 4, faults_expected 4, alert_p50_s 0.2556, alert_p99_s 0.7633, alert_worst_s 0.7633, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 77, copies_per_s 143708, system_cores 0.405
    PASS  crashes-9: faults_found 5, faults_expected 5, alert_p50_s 0.3372, alert_p99_s 0.5773, alert_worst_s 0.5773, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 3475, copies_per_s 247443, system_cores 0.4047
    PASS  store-failures-10: faults_found 4, faults_expected 4, alert_p50_s 0.2121, alert_p99_s 0.4767, alert_worst_s 0.4767, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 41, copies_per_s 64309, system_cores 0.5
    PASS  bench-11: faults_found 11, faults_expected 11, alert_p50_s 0.4305, alert_p99_s 0.8976, alert_worst_s 0.8976, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 808, copies_per_s 542788, system_cores 0.5567
    PASS  tenth-100: faults_found 60, faults_expected 60, alert_p50_s 0.3337, alert_p99_s 1.503, alert_worst_s 1.503, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 105, copies_per_s 1526994, system_cores 1.19
    PASS  larkfield-census: faults_found 60, faults_expected 60, alert_p50_s 0.9015, alert_p99_s 4.545, alert_worst_s 4.545, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 245, copies_per_s 7600197, system_cores 4.643
    PASS  larkfield: faults_found 300, faults_expected 300, alert_p50_s 0.6162, alert_p99_s 1.773, alert_worst_s 2.336, false_alerts 0, outcomes_missing 0, outcomes_duplicated 0, outcomes_late 0, outcomes_wrong 114, copies_per_s 11139923, system_cores 12.66

24 more runs all passed: three other seeds of each hard case, and other seeds or drills of our own. All 36 also passed at `9b30eb2`,
`91e2aa2` and `15f7587`, with other seeds each time.

### `larkfield.yaml`, old and new alternately

Every run alerted 300 of 300 in time, with no false alert, and passed. Three runs each, in their order.

| machine | commit | p99 | worst | cores |
| --- | --- | --- | --- | --- |
| 32 quiet cores | `7d272b6` | 1.56, 1.54, 1.50 s | 1.94, 1.83, 2.46 s | 11.9, 11.8, 11.8 |
| | `b74e0a8` | 1.57, 1.18, 1.25 s | 2.21, 1.76, 1.41 s | 12.0, 12.1, 12.0 |
| the same, earlier | `7d272b6` | 1.34, 1.64, 1.53 s | 1.72, 1.78, 1.99 s | 11.8, 11.8, 11.9 |
| | `b22e826` | 1.42, 1.24, 1.33 s | 2.28, 1.40, 1.67 s | 12.1, 11.9, 12.0 |
| 24 quiet cores, seed 8123 | `7d272b6` | 1.80, 1.43, 1.32 s | 2.86, 2.77, 1.38 s | 10.9, 10.9, 10.7 |
| | `91e2aa2` | 1.57, 1.27, 1.37 s | 2.14, 1.68, 1.76 s | 11.1, 10.9, 11.0 |

The median of nine fell from 1.53 to 1.33 s, for 0.15 more cores. But the ranges overlap, and three of the old runs had their cores
withheld for 45 to 109 s, so that gain is not proven. The p99 of 300 is the third worst, and mostly the wait for a first drop.

### `larkfield.yaml` on a host that withholds its cores

Here [the send window](send-window.md) counts. These were not run alternately, and the host's share was not in our hands.

| commit | cores given; withheld | in time | p50, p99, worst | verdict |
| --- | --- | --- | --- | --- |
| `7d272b6` | 24; not read, and about 2 | 299; 300 | 0.82, 8.5, 12.2 s; 0.82, 6.4, 9.3 s | **both fail** |
| `b74e0a8` | 32; up to 14 | 300 | 1.00, 3.22, 5.34 s | **fail**: 24% of switches not called healthy |
| `b74e0a8` | 32; up to 4 | 300 | 0.63, 2.20, 3.35 s | pass |
| `b74e0a8` | 32; up to 3 | 300 | 0.46, 1.68, 1.77 s | pass |
| `3c33846` | 32; up to 3 | 300 | 0.62, 1.77, 2.34 s | pass |

In the failed run the probers sent 29 M probes a second, not 52 M, and in the worst stretches too few for the promise. Coverage said so.

With a prober killed, an analyzer paused, the stores' leader killed and a prober paused in one run, on 24 cores at `326baf8`: p99 1.55 s, worst 3.28 s, and a pass.

### `make bench` against the first version, alternately

| commit | cores | p50 | worst |
| --- | --- | --- | --- |
| `4f43c7c` | 3.04, 2.79, 2.55 | 0.93, 0.84, 0.58 s | 5.30, 1.93, 1.25 s |
| `91e2aa2` | 0.82, 0.80, 0.69 | 0.53, 0.34, 0.30 s | 1.05, 0.55, 0.48 s |

The ratio of the cores is 0.29, so **the goal of a quarter is still missed**.

### The simulator

| `benchmarks/accuracy.py` | 0.1% in 10 s | 0.01% in 90 s | other rates | healthy switches named |
| --- | --- | --- | --- | --- |
| default seeds, `3c33846` | 2,997 of 3,000 | 298 of 300 | 211 of 211 | 0 |
| the published rule on the same | 557 of 3,000 | 99 of 300 | 95 of 211 | 2,377 |
| `--seed 900000`, `91e2aa2` | 3,006 of 3,008 | 300 of 300 | 209 of 211 | 0 |

The default seeds are no fair sample, since we mended what they missed; seeds from 900000 had never been run. All five misses at 0.1% are behind stalled
hosts, where [no probe can show the loss](stalled-racks.md#what-cannot-be-alerted). They come about once in 1,500, so some draws of 3,000 will fall short of 99.9%.
The two rows also had three wrong lists of probes, and one wrong chip that fired twice.

1,000 `innocent` scenarios raised no alert at `91e2aa2`, nor 1,000 others at `15f7587`. At `91e2aa2`, nor did a fleet-day of background loss, or an hour at ten times it.
`hopsight chaos --failures 50 --clusters 2` passed at both.

### Before the send window

### Every run of `larkfield.yaml` since the scouts were doubled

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

### The other drills at `b3a88da`

All the acceptance drills passed but `false-leads`, once. 25 more runs, with other seeds or of our own drills, all passed, three other seeds of each hard case among them.
[The one failure](lab.md#a-late-reply-that-the-ground-truth-called-prompt) is put down to the lab, by inference.
A second `larkfield-census` passed with a worst alert of 7.3 s. `headroom` took 16.7 to 16.8 M copies a second three times, with no outcome late.

### `make bench` against the first version, alternately

| machine | first version: cores; p50 | this one: cores; p50 | ratio of medians |
| --- | --- | --- | --- |
| quiet, at `4935cc9` | 2.75, 2.45, 2.60; 0.55, 0.56, 0.59 s | 0.67, 0.70, 0.77; 0.29, 0.24, 0.30 s | 0.27 |
| the starved host, at `b3a88da` | 2.97, 2.66, 2.75; 1.06, 0.54, 0.73 s | 0.78, 0.80, 0.86; 0.28, 0.48, 0.33 s | 0.29 |

**The goal of a quarter is missed.** [small-fleets.md](small-fleets.md) has what was tried.

### Before the scouts were doubled

#### Every run of `larkfield.yaml` on 32 cores since it first passed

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

#### The smaller drills, on 8-core machines

- At `1263d2b`, ten drills with four seeds each: 38 passed, one result was not collected, and `plain-switches` failed
  once, with 1,370 prompt replies called `host_timeout` where 1,355 are allowed. That is about one slice, so we think the
  lab stalled; a slice whose tours are late too is no longer put down to its hosts.
- At `1263d2b`, `hopsight chaos`, seeds 80 to 83: 208 random failures, every promise held. Earlier runs had found a false
  alert, a missed one and alerts that stayed open ([blame.md](blame.md)).
- At `a0a558b`, every drill as given, and six more seeds: all passed.
- At `a0a558b`, 200 simulated scenarios with no fault raised one false alert (seed 75), which the next commit fixes.
- At `a0a558b`, `make audit`, seed 387962: the drill's verdict passed; 33,728 of 1,978,998 sampled outcomes reached the
  audit's client late, by up to 1.9 s, and one ToR's undecidable loss got no notice.
