# Keeping the localizer ahead of the background

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** At Larkfield with ten times the usual loss, some 150 background drops a second reach the localizer.
It needed 2 to 4 cores for them, and it has one thread. A real fault would have queued behind them.

A profile put two thirds of the time in `Dossier.inquiry`. An inquiry took in a switch's rivals, and theirs. A quarter
of all drops are at 16 borders, so any inquiry soon reached a border, and from there hundreds of healthy switches. The
earlier guess, that the walk through the crossings was the cost, was wrong: that was 7%.

## Options

| option | result |
| --- | --- |
| Running sums of crossings, in buckets of time | not built: it could save 7% |
| The likeliest cases first, under a time budget | not built: it hides the work, and makes decisions depend on the machine's speed |
| **Leave out the rivals that no theory could blame** | 9 ms for an inquiry became 0.9 ms (both under the profiler) |
| Ask more gain of two or three drops before ordering probes | orders fell from 580,000 probes a second to 197,000, but it also gives up sooner on 0.01% loss |
| **Ask more gain only of a share under nine times the background** | 183,000 probes a second; 240 faults of 0.01% gave the same figures with and without it |

**Leaving out rivals loses nothing.** A theory gains most when it stands alone. If even then none of a switch's theories
pays its penalty, the switch is in no explanation. Clean crossings only lower a gain, so that holds until the switch's
next clue, and is worked out once. The `quiet`, `mixed` and `innocent` campaigns (140 scenarios) found the same number
of faults before and after, with no false alert.

**Following up bred more to follow.** At ten times the loss a round of 12,000 probes drops two, somewhere on its path.
Most orders were for two or three old drops with a gain under 3, at a share so near the background that no clue could
have been shown in an alert. Orders may overdraw the probers' allowance, so they crowded out the leads.

## What it costs now

On made-up trails, ten times the loss takes 0.19 cores, the making of the trails included. Letters recorded from the
whole of Larkfield in the simulator, at ten times the loss and with faults, have many more short bursts (900 a second)
and take 0.35 cores. Half of that is reading trails, and no line has over 10%.

The simulator ran the first 40 faults of `larkfield.yaml` at ten times the loss, with `headroom: 2`, once each way:

| | orders, probes a second | median to alert | within 10 s | false |
| --- | --- | --- | --- | --- |
| every gain over 1.5 pursued | 440,000 to 530,000 | 4.3 s | 33 of 40 | 0 |
| faint loss needs 4.5 | 260,000 to 460,000 | 3.0 s | 36 of 40 | 0 |

**So at that size and loss the promise is not kept,** and the localizer is no longer why. The probers get 4,300 leads a
second and shed four in five, a fault's among them. On a small fabric they keep up, and a test holds them to 10 s.

At the usual loss none of this matters. With Larkfield's faults, the recorded letters took 0.06 cores before and 0.07
after; decoding them takes 0.002. We guessed that inquiries were much of a real localizer's 0.22 cores there; they are
not.

A localizer that is neither in charge nor the standby did nothing but wake for each heartbeat. It now sleeps through
them: with 15 peers, 0.020 cores became 0.009.
