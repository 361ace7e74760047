# When a missing copy decides an outcome

A missing copy says that a packet never passed only if the mirror is shown to have been working for that very probe.
It is compared with copies of the same sort that are known to have been due, and no longer with its round's average.
Otherwise the outcome is `insufficient_evidence`. The code is `analyzer/mirrors.py` and `verdict.py`.

## The problem

`drills/tight-limits.yaml` gave 336 wrong outcomes where 259 are allowed, and one audit called 167 of 5,145 probes that hosts
had dropped `network_timeout`. A mirror counted as working if it missed at most about 5% of a round's copies. But mirrors do
not lose copies evenly, and they lose them just where hosts lose probes:

- A mirror's policer takes the ends of runs, and so does a host's.
- A rack in trouble loses replies and copies in the same moments, so its answered probes look perfect.
- A round may send a rack only a handful of probes, which hides a loss of 10%.
- An MTU takes every large copy and no small one.
- The analyzers lose copies too, when a capture overflows or an analyzer dies.

## The model

The question is how often this rule would call a probe lost in the network though it reached its host. Probes that were
answered, or seen further on, tell us: so count their missing copies at each ToR, split by what could also be seen of a lost
probe. Was a later probe of the run copied there? Was the probe answered? Is it large? The counts are for the batch, and for
the last few seconds. Memory can only take trust away, so a mirror that has just stopped gains nothing from its past.

Two things that the counts cannot show are refused outright. One is a run whose copies stop for good, three or more from its
end. The other is a gap of exactly one in the ToR's sequence numbers where the egress copy would be.

A probe with no copy at all may never have left. It used to count as sent only if its six neighbours had left a trace, which
they never do at a border that drops 94%. The prober's own side drops whole trains, so loss that comes and goes within a run is the network's.

## Measured

Marked probes that a host dropped or delayed, and that were called `network_timeout`, in the simulator. The 14 scenarios are
`tight-limits`, and `production` and `innocent` seeds picked for having both host and mirror trouble, each cut to 16 to 32 s.
They were also used while writing the rule. The old rule passed the checks on all of them, though barely on some.

| | a round's average | now |
| --- | --- | --- |
| the 14, with follow-up in runs of 4 | 325 of 58,996 | 68 of 61,957 |
| in runs of 24 | 278 of 59,615 | 46 of 55,752 |
| all of `tight-limits`, with the localizer of `c402f64` | 102 of 6,998 | 3 of 5,816 |
| ... of which undecided | 73% | 86% |

On real processes, with that localizer, the drill now has 1 wrong where 213 are allowed. 91% of its lost marked probes are undecided.

Most that remain are at ToRs with no egress copy. There an outcome rests on one copy, and is wrong as often as that is lost.

## What was wrong at first, and what was not built

- *Large loopbacks as the test of large copies.* A loopback has shed its outer headers by the time it reaches a ToR, so its copy fits
  an MTU that a routed probe's does not. On `real-gear` seed 82011 that made 767 of 2,767 wrong; counting only routed probes, 8.
- *The usual loss of copies from 10,000 of them.* A small fleet takes half a minute to gather so many, and an early spell of mirror loss
  became the usual. It is now 2,000, and rises only over minutes.
- *Sequence numbers as proof that no copy was lost.* Not built: real pipelines interleave them. They only ever withhold an outcome, so
  gear that numbers differently cannot make one wrong.
- *An egress copy that is made before the queue* looks like any other. The topology has to say `egress: none`.
