# Telling a full queue from a fault

**Decision:** by how many probes of a run are lost together, not by how long the survivors waited. Marked probes go in
runs of 24, back to back on one path. A full queue takes several of the few runs that meet it; a fault takes one probe
here and there, or whole runs. Waiting time is only extra evidence, where a switch's clock shows it.

## The problem

A ToR whose queue to its hosts overflows 0.5% of the time loses as much as one with a bad chip, and must not page. The
first answer read the delay of the probes beside the lost one from the copies' timestamps. In the lab's `real-gear`
campaign that paged 8 times of 8 when a full queue holds a packet for 0.04 ms, as at 400G, since an ERSPAN 3 clock
ticks every 0.1 ms. With ERSPAN 1, which has no timestamps, it fell back on round-trip times, and paged as soon as hosts
answered up to 2 ms late.

## Options

| Option | Result |
|---|---|
| Queueing delay from timestamps or round trips | Fails on the two cases above. Kept only as extra evidence (`HELD`, `UNHELD`). |
| Runs of 4 | A queue that drops a tenth while full leaves a lone loss in 85% of the runs that it hits. A lone loss is then worth 0.165 in log odds, so 50 losses are needed for odds of 8. |
| Runs of 24 | It leaves a lone loss in 23%. A lone loss is worth 1.46, so 6 are enough, which the false-alarm budget asks for anyway. |

With a drop share *d* and a run of *n*, the chance that a run which is hit loses exactly one probe is
*n d* (1 − *d*)^(*n* − 1) / (1 − (1 − *d*)^*n*). `inference/patterns.py` has this for every count, for *d* of 0.1 and 0.3.

## What it costs

- A run counts once against an outage, so a suspect also gets a fifth of its probes in runs of 2.
- A run of 24 meets a host's reply policer sooner. Probers shorten runs to racks whose limit is known.
- Where an operator's limit leaves nothing for follow-up, the census itself goes in runs of 12.
- A queue that drops less than a tenth while it is full looks like a fault. One that is full for more than a fifth of
  the time is taken for one. Both limits are in `tuning.py`.
- One that drops three quarters takes most runs of 2 whole, as an outage does. So an outage is proved only once so many
  runs were lost whole, and so few in part, that such a queue is ruled out. One that drops nearly all is still an outage.

## Wrong guesses

- I first made a queue's chance fall with the fourth power of the loss in excess of what such a queue can drop. That
  was overconfident: a queue in a bad half second paged. It now falls as a likelihood does.
- I thought that a fault's own rate could be taken from the search. A test that feeds the check false suspects showed
  that supposing 30% makes a full queue look like a fault. The check now refuses a rate that the losses do not bear out.
