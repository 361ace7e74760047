# A localizer with two checks: held back, mended, and now in use

**Decision:** the localizer of c69a81e is in use, with about a hundred [fixes](bugs/README.md) to it and to the rest of the system.
It names far fewer sound switches than the one that it replaced, and alerts more faults in time. It takes more cores, and calls fewer
sound switches healthy. A false page is worse than either, so we pay that. [deciding.md](deciding.md) has its design.

## Why it was held back

It was already wrong far less often than [the one before](deciding-by-rules.md): 1 sound switch named against 57, on the same 73 seeds.
But 8296014 took it out again, for two reasons.

| what it failed | the cause | afterwards |
| --- | --- | --- |
| `border-dies`, in `tests/lab/sim/test_simulation.py`: 25% loss on one line chip was never alerted, and 34% of the undisturbed switches were not healthy | a chip was known by one of its sides only ([M1](bugs/M1.md)); five smaller causes ([M2](bugs/M2.md)) | the test passes, unchanged |
| `make audit SEED=937144`: 20 of 51 faults in time, against 26 | its one core was full, and [five other causes](crowded-audit.md) | 35 of 52 in time, on 8 cores. The audit as a whole still failed |

The mistake was one of order: it was tuned on sweeps for most of the time, and met the old tests and the audit only near the end.

1d06913 put it back, and the commits from there to c65da00 are the fixes.

## What it gained, and what it cost

Against 89bdff4, on the same seeds. [The scoreboard](scoreboard.md#scores) has the whole table, and says which commit each figure is of.

- **Fewer wrong answers.** In 23 simulated working days it named 3 sound switches against 23, and no due fault read healthy against 7.
- **More in time.** 92% of those days' faults against 84%; in three audits, 134 of 164 against 94.
- **More cores.** `tenth-production` took 5.8 to 6.0, against 4.1 to 4.4.
- **Less coverage.** In the audit the median share of healthy switches was 20 to 32%, where 80% is promised; the old one had 16% and 46%.
  In `larkfield` on one 32-core machine, 90 to 95% of switches read `partial`, and `larkfield-production` had fewer faults in time.
- **False pages of its own.** Beside loud faults, on real processes, the fixes brought five that neither earlier localizer gave (X4); the fix for
  [M5](bugs/M5.md) brought another (X3). One seed did not end at all (X1). [The index of bugs](bugs/README.md) says what became of each.

Two fixes trade a missed fault for a false page in one known case: [I1](bugs/I1.md) and [M4](bugs/M4.md).
