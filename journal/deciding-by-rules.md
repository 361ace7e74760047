# Deciding: one likelihood for every shape of fault

Superseded by [deciding.md](deciding.md). This describes the localizer of c402f64.

**Decision.** A fault is a place in a switch, a part of it (all, a chip, a port) and the packets that it hits. One
Poisson likelihood weighs every such hypothesis against background, and then against the best explanation without that
switch. `localizer/decide.py` is the only place that says yes, and otherwise it says what it is waiting for.

## The problem, and how we knew

A drop inside one switch and a drop that eats its copy at the next leave the same copies. The first method had a rule
for each such pair, and each new seed asked for another. [probing-in-runs.md](probing-in-runs.md) has its figures.

## The steps

1. **Screen.** A Shiryaev-Roberts test for each switch, way, class and size picks suspects from all probes.
2. **Fit.** The likeliest hypothesis at three time scales: 1.5, 6 and 40 s. The shortest that settles it is used.
3. **Group.** If all its neighbours on one side could be losing instead, some switch beside it must be clean.
4. **Rivals.** A greedy search finds the best set of faults with it, and the best without. It must lead by e^8.
5. **Evidence.** The alert lists only probes that are nine times in ten its own.

## What the campaigns said

The scenarios are `production` from seed 100 and `innocent` from seed 100. A `production` scenario has about 16 faults
in 50 switches, among routine events; an `innocent` one has only the events. These seeds were used for mending. The
README has figures from others. Runs were cut off by time, so the numbers of scenarios differ.

| Change | Faults in time | Sound switches named, a scenario | The same, `innocent` |
|---|---|---|---|
| first method (4 scenarios) | 38% | 5.8 | not run |
| first version of this one | 68% | 1.3 | 0.5 |
| wait for copies; place a run's losses together; no alerts on probers' links | 79% | 1.4 | 1.2 |
| routed probes must bear out whole-run losses; stricter links and groups | 76% | 0.85 | 0.4 |
| a switch with all links dead is `down` at once (29% of those in time, then 97%) | 79% | 0.86 | 0.4 |

The routed check is a real trade: it halved the false alerts, and short outages in time fell from 76% to 50%. We kept it,
since a false page costs more than a late one, and then spared it the quiet faults that no policer can imitate.

## Wrong guesses

- *A switch's usual loss can be learnt from unmarked probes.* It learnt the fault, and hid it for 8 s. It is now learnt
  only from marked probes that were seen to die in queues or at hosts.
- *A switch can be its own background.* That absorbed every fault of 0.01%.
- *More events are always better.* Probes from before the onset favour whichever link or switch was probed least
  since. With thousands of events, that alone named one link of a ToR that lost 50% on all of them. A part now needs a
  margin that grows with the events, and a link must be four times worse than the far end's others.
- *A group fault is ruled out by the neighbours' mean.* With three bad ToRs among five, the mean is no lower than half.
  One clean ToR is enough, so the cleanest are used, at a price for having chosen them.
- *When rows are too many, the newest can be scaled up by the time they span.* That supposes the loss has gone on for
  ever. It turned 0.018% into 0.049%, and paged for it. They are scaled by their share of the events.
- *A known fault makes any hypothesis about its switch free.* A leaf with a known fault then explained its neighbour's
  as a bad link, for 10 s.
- *A dead switch that has come back is losing again if one probe dies beside it.* It hid a ToR's black hole for good.

## Rules that came from single scenarios

These were each added after one failing scenario, and their numbers are chosen, not derived. The first three stand in for
something that the model lacks: when a loss happened, as against when it was told, and when a fault began and ended.

| Constant | What it does |
|---|---|
| `LATE_LOSSES_S` | keeps a `down` finding for 7 s after the switch is back |
| `STALLED_S` | a loss that is told late is not put on its host's port |
| `RESUMED_SHARE` | a fault has resumed only if it loses a tenth of its former rate |
| `KIND_S` | an alert stays `down` or `corruption` for 12 s after that was last seen |
| `STARVED_PACE` | sheds ordered probes too; it did not cure the audit for which it was added |

## Not solved

With many loud faults at once nearly every switch is a suspect, the marked probes are spread thin, and policed mirrors
lose most copies. Most of the remaining misses and false alerts come from there. The next design to try follows up the
few suspects that best explain the unmarked losses, rather than all whose paths they cross.
