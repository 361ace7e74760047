# The false-alarm budget

Under one false alert a month for 12,000 switches.

## What is tested, and how often

Only marked bursts are evidence, so the number of tests follows the bursts and not the switches. At Larkfield about
50 M scouts a second each cross 8 switches that lose 2 in a million: 800 leads a second. `Weather.at` takes those that
lose one more probe to be sent marked: 48 a second, as 6 bursts of 2,000. That is on the high side, since probers ask
for two more. The unmarked drops are not counted again. Leads and the localizer's orders each have an allowance
for marked probes, and the model pays for both from the probers' own `Purse`. At ten times the loss, leads take all of
theirs, 79 a second, and orders send 735,000 probes a second.

## One test

A theory says that a switch drops a share *s* of some packets. With *k* drops in *n* crossings, and a background
*r* taken as 1.5 times what was measured, its gain is

    G = k ln(1 + s/r) - s n,     at the best of 12 shares

An alert needs G - 7 >= 17, where 7 is the cheapest kind of theory's penalty. (The share is fitted more finely only
once G is past 30, which is past any theory's threshold.) For any one share, exp(G) is a
supermartingale as long as the true loss is at most *r*, however the next burst is chosen. So the chance of ever
getting there is at most exp(-24) = 3.8e-11 from each start. That bound is safe but too loose to check anything
against: it ignores the margin of 1.5, and that drops come whole.

`lab/sim/budget.py` works the chance out instead. Each drop opens a case against each switch beside it, in one
direction and in both. The Poisson distribution of *k* is carried from round to round. The next round is the one that
the detective would order, by its own functions, with its cross-checks of up to two boundaries; once it gives up, it is another case's burst
that crosses the switch within 25 s, if any does. An alarm needs drops in two bursts. The inputs are the topology, the loss, and how many probes were sent
for leads and for orders. Nothing is fitted to alarms. It leaves out theories of one chip or port, whose penalties are
higher, and the tests against neighbours, singly and [together](huddles.md), which only remove alarms.

At 17 it predicts 0.0006 false alerts a month, and 0.0004 at ten times the loss. That leaves a factor of 1,500 for what
it does not know: switches whose background differs, and copies that go missing together.

## The first arithmetic was several times too high

It sent bursts of 2,250 probes for ever, and predicted 48.5, 10.0 and 1.7 alarms an hour at thresholds 0, 2 and 4,
where 21, 1 and 1 were seen. We guessed that the reason was the detective's giving up on a case. That was wrong.
Taking one thing at a time out of the new arithmetic, at the same load, gives these alarms an hour:

| threshold | -2 | 0 | 2 | 4 |
| --- | --- | --- | --- | --- |
| as the detective is | 27.8 | 27.8 | 4.9 | 0.36 |
| if it never gave up | 31.1 | 31.1 | 5.2 | 0.39 |
| if one round's drops on a link could name an end | 27.8 | 27.8 | 5.0 | 0.38 |
| **if it looked after every 2,250 probes** | 51.5 | 51.5 | 11.3 | 1.9 |
| **if a threshold could be below 0** | 82.4 | 27.8 | 4.9 | 0.36 |

The detective orders 6,000 to 12,000 probes at once, and from the second drop on cross-checks as well. So a third drop
comes with thousands of clean probes, where short bursts would have stopped at the lucky moment. And a theory that does
not pay its penalty is in no explanation, so the small test's threshold of -2 was really 0.

Two things were mended after a first comparison. Spines mirror their egress, so a spine's drop has no second suspect.
And dividing by the mean drops in a case, to count each alarm once, was too harsh at ten times the loss (64 predicted,
90 seen); it is now the chance that no earlier drop adds to the gain. Seeds below 1000 were used for this.

## The check

`python benchmarks/false_alarms.py` feeds the production `Detective` made-up trails on Larkfield's topology, with
9% of copies missing, and answers its orders. The loose runs switch off the test against neighbours.

| loss | threshold | fleet hours | predicted | observed |
| --- | --- | --- | --- | --- |
| 2e-6 | 0 | 2 | 113 | 62 |
| 2e-6 | 1 | 2 | 55 | 40 |
| 2e-6 | 2 | 2 | 15.3 | 18 |
| 2e-6 | 3 | 2 | 9.3 | 6 |
| 2e-5 | 0 | 0.5 | 25.8 | 30 |
| 2e-5 | 1 | 0.5 | 16.9 | 10 |
| 2e-5 | 2 | 0.5 | 4.3 | 5 |
| 2e-5 | 3 | 0.5 | 1.1 | 2 |
| 2e-6 | **17** | 24 | 0.00002 | **0** |
| 2e-5 | **17** | 1 | 0.0000005 | **0** |

That is the localizer of `fa88651`, shared among five machines with seeds 5000 to 9000: 241 alarms predicted in all, and 173
seen. Two earlier runs, with one allowance for leads and orders, gave 258 and 203, and 203 and 153, and no alarm at 17 either.
So the arithmetic is about 40% too high, and 80% at the loosest threshold. That is more than chance and on the safe side.
We did not find why. On a smaller fabric, where it predicts 49 and about 29 are seen, it made no difference to switch off
the rules on recent drops, on sure clues or on huddles.

That smaller fabric is the one of `test_dozens_of_alarms_are_predicted_to_within_a_factor_of_two`, which has little room.
**The rule of two bursts and the second cross-checked boundary were put into the arithmetic after that test failed.**
Both are the detective's own rules and have no free constant. They take its prediction from 56.4 to 48.6, for 28 seen.
Seeds 0 to 5 see 28, 25, 32, 30, 25 and 24, so the last would fail, on the safe side. At `7d272b6` it was no better:
26, 16, 20 and 19, for 39 predicted. The test and the benchmark's loose trials switch off the wait for a surer list of
probes, which the arithmetic leaves out; with it, seed 0 sees 20.

No run of this length could show one alarm a month: that rests on the arithmetic, and on its being right where it can
be checked. The trails have no stalled hosts and no bursts of lost copies; the `innocent` campaign in
[simulator.md](simulator.md) has those. The hour at ten times the loss could not be finished at first:
[localizer-speed.md](localizer-speed.md).

On a fabric of 18 switches with real packets, eight runs of 40 s at five and ten times the background raised no
alert either. There the background has to be learned from few crossings.
