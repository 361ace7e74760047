# One check before an alert, and one before `healthy`

**Decision:** the search only chooses where to probe. An alert needs `inference/proof.py` to accept a supposed fault on
the evidence alone; `healthy` needs `bounds/healthy.py` to bound the switch's loss over the last 9 s. The first check
compares explanations, and then tests directly the probes that the fault should have spared. It is not yet never wrong:
[scoreboard.md](scoreboard.md) has what is left.

## The problem

On 96 `production` seeds the localizer of c402f64 named 65 sound switches, and 31 due faults read healthy. Each of its
rules had been added for one case, and the search for suspects, the verdict and the coverage shared their state, so a
mistake in one was a wrong answer in another.

## Options

| Design | In time | Sound switches named | Why not |
|---|---|---|---|
| c402f64 ([deciding-by-rules.md](deciding-by-rules.md)) | 83.3% | 65 in 96 runs | Wrong too often. |
| The same with its rules mended (cd48559, removed in 1c57a5e) | | | More rules on the same shared state. |
| A trial for each suspect ([crowded-fabrics.md](crowded-fabrics.md)) | 93.3% | 8 in 96 runs | No single check; reads queues by their delay; 26% at 0.01%. |
| Trials, with a comparison of explanations as the only check | 85.7% | 60 in 95 runs | See "What failed". |
| The same with direct controls, as now | see the scoreboard | | |

The first and third rows are from the lab as it was before `real-gear`, and before host ports could fail under stalled
hosts. The fourth is from seeds that were then used for mending. The scoreboard has the same new seeds for all.

## The check before an alert

Each lost marked probe becomes a row: its path, its last copy, and for each later hop the chance that the copies would
look so had the probe been lost there. That chance comes from each mirror's measured loss. A *place* is a set of ports:
a switch, one way through it, one side, one chip or one port. Probes are counted by place.

1. **Explanations.** The rows near the suspect are fitted as a Poisson mixture. Any place of any switch may be a cause,
   and so may hosts, full queues ([queues.md](queues.md)) and policers. Each cause that is used has a cost. The best fit
   with the supposed fault must beat the best without its switch by log odds of 8.
2. **Background.** Its own losses must beat 2 in 100,000 by 12 plus the log of the number of switches.
   [false-alarms.md](false-alarms.md) derives that. `critical` needs 10 more against 0.02%.
3. **Controls** (`inference/controls.py`), on the whole log and with no fitting:
   - a link is named only if its far end has been probed by its other links, and loses far less there;
   - replies whose next hop no copy showed count only if loopbacks cross every link that they could have taken, and
     neither missing copies nor the switches alongside account for them;
   - a ToR's losses count only if they are twice what its hosts' own would look like with a copy missing;
   - losses between two switches count against a whole switch only if they lie on several of its links;
   - losses that a policer could have had count only if other loopbacks through the switch are spared;
   - losses that one loud neighbour could have had, at four times what it loses apart from the accused, do not count (`inference/neighbours.py`).

## The check before `healthy`

For each class and each of three tests, the likelihood ratio of 0.1% against 0.02% over 9 s must be under e⁻⁵, at which
0.1% passes with a chance under e⁻⁶ ([why](large-fleet.md)). With no loss that takes 5 / (0.0008 × 9 s) = 700 probes a second. Only large probes whose path is certain count, so bit errors
and faults that spare small packets cannot read healthy; [large-probes.md](large-probes.md) has what that costs. A loss
counts against every switch that may have had it. Where unmarked probes cannot clear a switch, since a neighbour is
losing them, it gets marked ones.

## What failed, and my wrong guesses

- **I expected the comparison of explanations to be enough.** It is right where causes are few. Beside a dead switch or
  a rack of policed hosts there are thousands of losses, the fit runs out of causes, and an error of 1% in a loud rate
  is a whole quiet fault. The controls took `production` from 60 sound switches in 95 runs to 11 in 96, and the calm
  rung from 19 to 0, for three points of timeliness.
- **Rivals were ranked by all that they could explain,** so beside a loud fault the true rival was never tried. They
  are now ranked by what they gain when the supposed fault is taken away.
- **Dropping losses while keeping their probes.** Twice: rows of shut links, and rows of known faults. The place then
  looks clean and stops being a rival. The controls read the unfiltered log for this reason.
- **Loopbacks as a witness for routed probes.** They are sent round a loud fault, and routed probes are not, so clean
  loopbacks cleared a link that was not.
- **A lost probe was not counted beyond its last copy.** A host's port then had more losses than probes, and paged.
- **"Routed probes cross it, so a link on which loopbacks die is dead."** The counts fade, so every link that had just
  been shut paged. Removed. The price: a ToR that eats all its replies with their copies reads as having shut links.
- **Strict priority among trials.** A trial that could not be decided took the whole allowance, and new suspects got 100
  probes a second. Serving first those that have had the fewest won back, with two smaller changes, two and a half points.
- **A greedy search for explanations.** With three bad ToRs in a pod, "every leaf loses a little" is the best first step and leaves no room for
  the three. The search now also starts without the cause that shares most of the suspect's losses, and counts up to four times as many losses
  where the first comparison is in doubt and all causes are quiet. Doing the latter always let a 10% error in the model decide, and failed three
  hand-built cases. These changes were made for two of the old localizer's test cases, and one of those passes with little to spare.
- **I did not measure the cost at size until the end.** The wider search was cheap on 100 switches. In the audit, on 1,200 with 50 faults, it took
  the localizer's whole core, which then went blind for half of the run. Weighing is now limited by counted work ([X1](bugs/X1.md)), and in a large fleet a suspect is
  weighed among two losses of each kind from each neighbour.
- **A black hole by repeats at one switch** mistook random loss for one.
- **Learned limits that grew without bound** met their policers again and again. They now grow only a little past what
  has been seen to pass.

## Not tried

- Marking only some layers of a loopback, to spare policed mirrors. Fabrics whose every mirror is held to 20,000 copies
  a second or less are the largest group of late alerts.
- Letting unmarked probes settle severity.
- Waiting for late replies, so that a ToR above stalled hosts can be judged. That is the second largest group.
