# The false-alarm budget

Under one false alert a month for 12,000 switches.

## What is tested, and how often

Only marked bursts are evidence, so the number of tests follows the bursts and not the switches. At Larkfield
about 25 M scouts a second each cross 8 switches that lose 2 in a million: 400 leads a second. About 30 lose
another probe and are sent marked, as 4 bursts of 2,250 probes on average. Those drops were unmarked and are not
counted again. That is 120 bursts a second, each a test of 8 hops and of its ToR in both directions together:
2.8 billion tests a month. (A prober that asks for two more drops before it marks a lead sends fewer.)

## One test

A theory says that a switch drops a share *s* of some packets. With *k* drops in *n* crossings, and a background
*r* taken as 1.5 times what was measured, its gain is

    G = k ln(1 + s/r) - s n,     at the best of 12 shares

An alert needs G - 7 >= 17, where 7 is the cheapest kind of theory's penalty. For any one share, exp(G) is a
supermartingale as long as the true loss is at most *r*, however the next burst is chosen. So the chance of ever
getting there is at most exp(-24) = 3.8e-11, or 0.11 a month for each share and theory. That bound is safe but
too loose to check anything against: it ignores the margin of 1.5, and that drops come whole.

`lab/sim/budget.py` works the chance out instead. It carries the Poisson distribution of *k* from burst to burst,
from a first burst with a drop, and adds up what crosses the threshold. It assumes that bursts never stop coming,
and leaves out the narrower theories, whose penalties are 1 to 4 higher. An alert must also beat every explanation
without that switch by 9, which only removes alarms and is left out too.

| threshold | predicted a month | at ten times the loss (220 bursts a second) |
| --- | --- | --- |
| 10 | 4.3 | 1.8 |
| 12 | 0.22 | 0.27 |
| 14 | 0.091 | 0.021 |
| **17** | **0.0029** | **0.0015** |

12 would fit the budget on paper. 17 costs about one drop more, and leaves a factor of 300 for what the
arithmetic does not know: switches whose background differs, and copies that go missing together.

## The check

`python benchmarks/false_alarms.py` feeds the production `Detective` made-up trails on Larkfield's topology, with
9% of copies missing, and answers its orders. The loose runs switch off the test against neighbours.

| loss | threshold | fleet hours | predicted | observed |
| --- | --- | --- | --- | --- |
| 2e-6 | 0 | 1 | 48.5 | 21 |
| 2e-6 | 2 | 1 | 10.0 | 1 |
| 2e-6 | 4 | 1 | 1.7 | 1 |
| 2e-6 | 17 | 24 | 0.0001 | 0 |

The arithmetic is on the high side, by 2.6 times over the three loose runs, by ten at threshold 2, and by four
in the small test (8.8 predicted, 2 observed). That is more
than chance. The likely reason, not tested, is that the detective gives up on a case after a clean burst or two.
Seeds 0 to 5 of the small test gave 2, 2, 1, 1, 2 and 1 alarms: 9 where 53 were predicted. So the arithmetic is a
ceiling and no forecast, and the test's demand for at least a third of it cannot be met.

The fleet-day saw 500,000 background drops and took nine minutes on eight cores. No run of this length could show one alarm a month: that rests on the
arithmetic, and on its being on the safe side where it can be checked. The trails have no stalled hosts and no
bursts of lost copies; the `innocent` campaign in [simulator.md](simulator.md) has those.

**The hour at ten times the background was not finished.** Fifteen stretches of 75 s, 0.3 fleet hours, raised no alarm,
and took about four core-seconds for each second of the fleet. The made-up probers have no allowance, so they may overstate what the detective orders;
if not, one localizer cannot keep up with such a fleet. On 620 switches, 30 s of it raised no alert.

On a fabric of 18 switches with real packets, eight runs of 40 s at five and ten times the background raised no
alert either. There the background has to be learned from few crossings.
