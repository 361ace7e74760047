# The false-alarm budget

An alert needs odds of e^18 against the worst background that a sound switch may have, and a page needs e^9 more
against loss of 0.02%. At Larkfield the arithmetic then allows a false warning in 8 days and a false page in 70.
Simulation sees about an eighth of what the arithmetic allows, so expect a warning in two months and a page in 18.

## The problem

The first budget took every switch to lose 2 in a million, evenly. In `larkfield-production` each switch has its own
rate, from 0.2 to 20 in a million. Every ToR also drops in bursts, when a queue to a host is full: most 12 in a million,
a tenth of them 92, and a hundred of them 0.2% on a fifth of their ports. And 9% of copies are lost, or too late for
the first look.

- **Uneven loss.** The odds are not taken against the fleet's mean, but against `BACKGROUND_SHARE` of the warning
  threshold: b = 20 in a million. A switch at rate r is then (r/b)^k as likely as the worst to show k quick losses.
- **Bursts.** Probes that are lost together count as one event. A loss whose run shows a full queue is evidence only of
  congestion, which never pages. The arithmetic leaves bursts out; the simulation is the check on that.

## The arithmetic

Only marked probes are evidence. With k lost of n, the odds are

    k ln(k / bn) - k + bn

So odds of x need k losses within some n_k probes. The screen's clearing of the switch limits n_k too, and k is at least
4, since 3 must be left after fading. A loss is the last of such k with the chance P(Gamma(k) < r n_k). Sum that over k.
Average it over the switch that lost the probe, whose rate is uniform, since rates are log-uniform and losses go with
the rate. Multiply by the 7.4 hypotheses that one loss fits, weighed by their priors, and by the marked probes that
the background drops: 53 a second, which the allowance for marked probes limits. Nothing is fitted to alarms.

| `ALERT_ODDS` | days to a false alert, at least | days to a false page, at least |
| --- | --- | --- |
| **18** | 8 | 70 |
| 19 | 22 | 115 |
| 20 | 58 | 250 |

It is an upper bound. It counts one unlucky stretch once for each k and each hypothesis, counts losses at switches that
nobody suspects, and leaves out the tests against neighbours. `CRITICAL_ODDS` is little protection here: four losses
that reach 18 come so close together that they nearly pass for critical too.

## The check

`benchmarks/false_alarms.py` runs the real localizer on all 12,000 switches. The probers' planners choose the probes and
the analyzers' code sums them up; only the network is made up (`made_up_fleet.py`). Every marked probe of the follow-up
has its own path and copies, and meets full queues in 2 ms bursts. Unmarked and census probes meet them independently.
2% of hosts are off or stalled, and a stalled one never answers. No link is shut, and each round gets one look.
A second of the fleet took 1.3 to 1.6 s of a core on a busy machine.

These are the spells in which a sound switch reached some odds, with losses enough for an alert, in 1,340 s of three fleets:

| odds | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the arithmetic allows | 748 | 369 | 164 | 68 | 28 | 11 | 4.3 | 1.6 | 0.6 |
| seen | 48 | 27 | 19 | 10 | 3 | 2 | 2 | 1 | 0 |

The two fall at about the same rate, and from 6 on the bound is some 8 times too high. To carry that factor to 18 is a
guess, and the last few columns are a single spell or two. A day cannot show one alarm in two months either.

There was no alert for loss, even in the 840 s with `--alert-odds 5 --critical-odds 1`. We had expected dozens. But an
alert must also beat having no fault at all by `RIVAL_ODDS` after paying `FAULT_COST`, so no threshold under 13 acts.
Congestion is warned of on the ToRs with ports at 0.2%: 20 of them in 500 s.

## Quiet faults must not page

`--quiet-faults 30` gives 30 switches a loss of 0.02%. The chance that one pages grows with the time for which it is
left unmended. With `CRITICAL_ODDS` at 2, two paged in 65 fault-minutes, and at 9 none did. The same sum, taken against
0.02%, falls by 790 between those thresholds. That gives roughly one page in 400 hours of such a fault.

## What the simulation found

- **6 of 30 quiet faults paged within a minute.** When a weighing had more losses than it keeps, the rest were made up
  for as if the loss had always been there. With busy borders among a ToR's rivals, that made 0.018% into 0.049%. The
  same mistake paged the leaves above six faulty ToRs. The losses that are left out are now counted.
- **The background can use the whole allowance for marked probes.** The screen's threshold is for each cell, and a
  switch has up to 16. With `QUIET_S_PER_SWITCH` at 0.08, some 100 suspicions arose a second, and 500 or more waited.

| `QUIET_S_PER_SWITCH` | suspicions a second | waiting | 30 faults of 0.1%: median, worst | of 10 at 0.01%, within 60 s |
| --- | --- | --- | --- | --- |
| 0.08 | 126 | 830 | 2.9 s, 7.7 s | 6 |
| 8 | 26 | 80 | 2.8 s, 4.2 s | 2 |
| 80 | 18 | 42 | 2.2 s, 3.7 s | 3 |

All 40 faults were on ToRs, in both directions, and began within 30 s. Quiet loss was found late at every setting: about
600 switches wait to be tested for it. We think that they are the ToRs whose congestion is near 0.01%, but did not show it.
