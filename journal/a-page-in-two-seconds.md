# A page in two seconds

**The aim was a p99 of 3.6 s at 12,000 switches, and it is not met.** The typical page is about half a second sooner where the machines have room. The p99 is not shown to have moved, and [on one slow machine](scoreboard.md#3e76d684-against-ce5227de-at-full-size) nothing is.

## The problem

[A typical fault](where-the-time-goes.md) needed 0.9 s to become a suspect and 1.0 s more to be proved. Each step waits for copies, which take up to 0.8 s, and for a round of orders.
The limit of 1.8 s has one such wait. So marked probes must leave before a localizer has asked for them, and a trial must get all its losses in one round.

## What was built

- **Sure suspects.** One that is 8 past the screen's bar is seldom background. It gets twice the rate, its control at once, and a weighing in every pass (`Trial.is_sure`, `Trial.is_pressing`).
- **Head starts.** A prober sends marked probes to a rack that has lately lost 4.8, enough for the promised loss to drop seven (`prober/head_starts.py`). With a lower bar, background took most of them.
- **Severity from unmarked losses.** In a large fleet the rack's own count helps to tell a page from a warning, so fewer proofs wait for that.

These runs are of an eighth of the fleet on an ordinary day, with 72 to 108 faults for each row. Two versions ran side by side on six cores each, on a busy machine. So few faults give no p99.

| | mean, s | 90% within, s | copies |
| --- | --- | --- | --- |
| `13ea9ffc` | 2.8 | 4.2 | |
| sure suspects | 1.9 | 2.7 to 2.8 | |
| and head starts | 1.74 to 1.8 | 2.3 | 10 to 16% more |

## At full size

| commit, and machines | in time, of 300 | p50, p99 s | judge |
| --- | --- | --- | --- |
| `ce5227de`, 16 machines | 298 | 2.4, 7.5 | fail |
| `d3c6c5eb`, 16 machines, other faults | 297 | 1.86, 9.9 | fail |
| `d8951c19`, one machine that gave it about 21 cores | 300 | 2.4, 7.0 | fail, for `partial` |

The four slowest of the second run were on one prober's racks while an analyzer was dead. Without them the p99 would be 6.2 s. [The scoreboard](scoreboard.md#d3c6c5eb-against-ce5227de-at-full-size) has the runs that took turns on one machine.

## What went wrong

- **On a starved machine the new code had a worse p99.** It sent 22.5 million probes a second against 29.5. Head starts added 2.5 million copies a second, and [an aim at a short delay](what-the-probers-send.md) shed the baseline.
  There the p99 is the wait for a first drop, so every probe that is shed lengthens it. That aim was taken out, and a prober that sheds now sends no head starts.
- **Twice the rate made short outages slower,** at 9 to 13 s. More runs meet no more outages, and made the probers late. Those trials now get 12,000 a second.
- **Earlier proofs gave three alerts a fifth of the true rate** ([RATE5](bugs/RATE5.md)).

## What stands in the way

The slowest pages are of faults in one class of a small rack, of short outages, and of racks whose prober or analyzer has just failed. None of these changes helps the first or the last.
