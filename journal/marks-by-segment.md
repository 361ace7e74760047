# Marks by segment, and the feed for deciding by experiments

A probe's mark can now begin and end at any layer of IP-in-IP, so only the switches in question copy it.
Many real switches overwrite the inner DSCP with the outer one. A prober assumes that of every switch until a test shows otherwise.
All of this is used only with `probing.experiments`; without it, plans, packets and messages are byte for byte as before.

## The problem

A sketch of the core that decides by experiments paged 93.2% of `production` faults in time with only the hops in question marked,
and 83.5% with whole routes marked. It widened every segment of every plan, knew only one cell, read passages in Python,
and assumed that every switch keeps the inner DSCP. SONiC on Broadcom chips keeps it only on leaves (`ipinip.json.j2`).

## Where an arm's route lives

| option | for | against |
| --- | --- | --- |
| widen `SEGMENT` from 40 to 120 bytes, as the sketch did | no new argument to any loop | every order, plan and seal of the other core triples; stored plans need a second reader |
| squeeze the route into a segment's spare bits | nothing grows | a route of 16 hops does not fit, and each field would have two meanings |
| **a side table, `Plan.arms`** | a plan without arms is encoded as before; the pieces that `nic_cap` cuts a segment into share one row | `aim` and its six callers take one more argument |

A segment of an arm has the purpose `OF_ARM`, and its `via` is its row in that table.

## Who translates between a cell's numbers and the fleet's

The other core has an edge in the localizer, which folds each loss and unfolds each order. Here probers and analyzers do both,
in compiled loops over one set of tables (`topology/numbering.py`). So a cell's decider never sees a number of the fleet's, but for the
`fleet_path` that its alerts list. A prober also checks each arm's route link by link, and drops only the bad arm: a cell's small
fabric can have a link between two stand-ins whose first members have none.

## Switches that copy the outer DSCP inward

With such a switch at hop h, layer h + 1 gets the DSCP of layer h. A mark that was to begin there is wiped, and one that was to end there goes on.
The first costs all the evidence of that arm. The second costs only copies.

| option | why not, or why |
| --- | --- |
| a field in the topology file | no inventory has it, it follows from the chip and the role in a template, and a wrong value would silently blind every arm through that switch |
| assume that it is kept, and back off when copies are missing | each switch's first use loses a round or two, on the way to a page; and a dead mirror looks the same |
| mark by each layer's source address, which no switch rewrites | right on any chip, but every switch's ACL and every prober's addresses would change. Not tried |
| **assume that it is overwritten, and test** | the mark is widened back to the last switch that is known to keep it. Ignorance costs copies for about a quarter of a second, and never evidence |

A test is one run of four small loopbacks by the arm's own way, with only the layer after that switch marked. A copy proves that the switch keeps the mark.
Probes that come home with no copy count against it, even if a mirror is the cause, since that errs towards wider marks.
A switch in use is tested each second, so a change of its mode hides marks for about 1.2 s (`tests/lab/sim/test_arms.py`).
A first design let a belief stand for a minute. That would have broken the promise for a minute after a change of configuration.

The other core writes one DSCP in every layer, so the mode cannot matter to it.

## What differs from the sketch's readings

- A gap runs from one ingress copy to the next. Egress copies only show that a probe got so far, except a ToR's towards a host.
  Some chips make an egress copy before their queue, and one of the sketch's false pages came from trusting those.
- Unmarked arms are tallied for their own cell, and kept out of the baseline's counts.
- Each message about unmarked losses has a number. Otherwise a lost message would leave a cell with probes and without their losses, which reads as healthy.

## Wrong guesses and bugs on the way

- Outcomes took a leaf's missing copy as proof that a probe never got there, even where the leaf was not to copy it.
- An alert's packet capture took the layers of IP-in-IP for the outward hops, and so showed a pinned probe at its ToR as a reset.
- Numba cannot type `:=` inside an inlined step, and says only that the type of a nameless variable cannot be determined.
