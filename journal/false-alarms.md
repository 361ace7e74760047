# The false-alarm budget

An alert needs odds of e^12 times the number of switches against the worst background of a sound switch, and a page
needs e^10 against loss of 0.02%. At Larkfield chance alone then allows a false warning in 37 days, and a false
page in millions. But the budget is not shown to be kept: a full queue, which that leaves out, paged once in 73 minutes.

## The problem

In `larkfield-production` each switch has its own loss, from 0.2 to 20 in a million. Every ToR also drops in 2 ms
bursts, when a queue to a host is full: most 12 in a million, a tenth of them 92, and a hundred of them 0.2% on a fifth
of their ports. And 9% of copies are lost, or too late for the first look. That background opens about 30 trials a
second, or 2.5 million a day, and each is looked at after every loss. The budget is one false page a month.

## The arithmetic

A trial counts marked probes from zero, so the luck that made its switch a suspect is no evidence. With k lost of n,
the odds against a rate b are `k ln(k / bn) - k + bn`. Three rules of `proof.check` limit n for each k:

| rule | odds needed | against |
| --- | --- | --- |
| `ALERT_ODDS` | 12 + ln 12,008 = 21.4 | `BACKGROUND`, 20 in a million |
| `RIVAL_ODDS` | 8 + `FAULT_COST` = 16 | having no fault, at 5 in a million; other rivals only refuse more |
| `CRITICAL_ODDS` | 10, for a page | 0.02%; a likelihood ratio for 0.1% or 0.05% |

At this size the first is always stricter than the second, so `RIVAL_ODDS` adds nothing to the budget: its job is to
choose between switches. The rules leave:

| losses | 4 | 5 | 6 | 7 | 8 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| most probes, for an alert | 351 | 1,281 | 3,154 | 6,168 | 10,416 | 22,660 | 146,082 | 574,354 |
| for a page | none | none | none | 730 | 2,747 | 6,787 | 27,741 | 86,528 |

`benchmarks/false_alarm_budget.py` works out the chance that Poisson losses ever cross that line, in a trial that never
ends. A test holds the line to the one that `check` draws.

| the switch loses | an alert, in one trial | a page |
| --- | --- | --- |
| 2 in a million | 1.1e-14 | 2.5e-23 |
| 20 in a million | 1.7e-9 | 4.1e-15 |
| 0.02% | 1, as it should | 3.0e-5, under the e^-10 that any likelihood ratio keeps |

Multiply by the 128 faults that one loss fits, as if they were independent, and sum over the trials at their switches'
own rates. That gives a false warning in 37 days and a false page in 11 million. It is an upper bound for random
background, and says nothing of queues, policers or missing copies.

A switch left at 0.02% is another matter: its count starts afresh about every 40 losses, and each count has that
3e-5 chance, times however many of the 128 faults really differ.

## The check

`benchmarks/false_alarms.py` runs the real localizer on all 12,000 switches, and obeys its orders. The probers' planners
choose the probes and the analyzers' code sums them up; only the network is made up (`made_up_fleet.py`). Every marked
probe of the follow-up has its own path and copies, and meets full queues in bursts. Unmarked and census probes meet
them independently. 2% of hosts are off or stalled. No link is shut, and each round gets one look.

It then draws a whole day on counts: as many trials as that run opened, each with its switch's rate, cleared as the
search would, and held to the lines above. That day has no queues and no rivals. A page in either part fails it.

| run | pages | warnings of loss | of congestion |
| --- | --- | --- | --- |
| in full, 960 s of four fleets, at `ac6d512` | 0 | 0 | 239 |
| in full, 3,240 s of six fleets, at `2a58af2` | **1** | 0 | 210 |
| a day on counts from those: 2,638,280 trials | 0 | 0 | |
| in full, 180 s of two fleets, at `104a866` | 0 | 0 | 38 |

A whole day has not been run in full. A second costs 2.2 s of a core, so a day is some 53 core-hours, with 1.2 GB
for each shard:

    seq 100 195 | xargs -P 32 -I{} python benchmarks/false_alarms.py --seed {} --seconds 900 --save out/fa-{}.json
    python benchmarks/false_alarms.py --merge out/fa-*.json

## What it found

- **One false page, whose cause is not yet known.** `--seed 14 --seconds 140` at `2a58af2` pages `tor-144-3` for 14 of
  5,564 probes lost at one host's port. That ToR has ports that are congested at 0.2%. We guessed that runs too short
  to show a queue were to blame, but runs of 1, 2 or 4 did not page in a hand-built case at `104a866`.
- **Congestion was warned of under its threshold.** The ToRs with ports at 0.2% lose about 0.04% on average, and were
  warned of with estimates of 0.07% and more, since the estimate was looked at after every burst. `check` now asks
  for odds against half of `alerting.congestion`, and there are still about 35 such warnings in each fleet.
- **The background uses the whole allowance for marked probes:** 488,000 a second, with 120 trials open at any moment.
  So the order in which trials are served matters even when nothing is broken.
- **A supposed rate was trusted.** `tests/localizer/test_lying_search.py` supposed 30% loss on a ToR with a full queue,
  and got a page. `check` now refuses a supposed rate that is far above the measured one.

## A short count

A rack of two NICs gets about 29,000 marked probes before its page is due ([FLEET1](bugs/FLEET1.md)). The likelihood ratio for a page is a bound, and it uses only three fifths of the chance that it is allowed.
These chances are exact for Poisson losses that are looked at after every 250 probes. The allowance is e^-10, or 45 in a million.

| a page comes at | 0.02% pages, in a million counts | 0.1% has not paged after 26,000 probes | after 29,000 | after 31,000 |
| --- | --- | --- | --- | --- |
| odds of 10 | 28 | 6.7% | 3.9% | 2.6% |
| odds of 9.5 | 46 | 5.3% | 3.1% | 2.0% |
| odds of 10, or 18 losses in 28,000 probes | 46 | 3.9% | 1.7% | 1.5% |
| **odds of 10, or 19 losses in 30,000** | 40 | 5.7% | 1.9% | 1.3% |
| odds of 10, or 20 losses in 34,000 | 52 | 6.7% | 3.0% | 1.4% |

The chosen rule holds for every switch, and scales with `alerting.critical`. It costs 12 more false pages in a million counts at a switch that really loses 0.02%.

It was later measured on 200 unused seeds, with and without it, for 0.1% towards a rack of two NICs. Five pages came sooner, by 0.3 to 1.4 s, all of them among the slowest tenth. Six were late either way, so the model's halving did not show.
It stays for that gain in the tail, and should go once the severity counts unmarked losses.
