# Marks by segment, and the feed for deciding by experiments

**Deleted since, with [the decider by experiments](experiments.md). Commit 2a57ba4d holds the code.**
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

## With the switch off

`production:9100001`, cut to 12 s, gave the same probes, copies, fates, outcomes and alert times before and after these changes, and again with `/uniform`.
That is one seed. The stored samples of both earlier releases still open.

## The details of an alert

Direction, class and size are each a question of the form "does it hit this sort of probe and spare that one" (`localizer/experiments/extent.py`).
Both sorts cross the fault's place at the same moments, and a running likelihood ratio compares them pass by pass, so a fault that flaps misleads neither way.

- Unmarked probes were the first idea, since they cost no copies. But a silent host or a loss on the stem would then count against the switch, so they are marked.
- One loopback that goes down, across and up through a switch would answer all of direction at once. A black hole takes it at the first passage, and the
  others would seem spared. So each way has its own arm.
- A ratio alone hid a second fault: 0.3% in one class beside 10% in the other is still "spared". So what is spared also has an absolute test, and keeps 1,200 probes a second.
- At 8 losses a second a host's port had no direction after 5 s. It is now 20.

## Notices

Both deciders share the check, the findings about silent hosts, and the test of each host's port. Only their inputs differ (`experiments/notices/host_watch.py`).

- The first version never told of a silent host under a ToR with no egress copies: the census counted only at that copy's gap. Three of the first five `innocent` runs showed it.
- A lossy prober went unnoticed for 10 s beside a link that had just been shut, whose losses all probers share. Such a spell is now scaled down before it is added.

## At size

`benchmarks/cell_load.py --experiments` has real planners and readers over made-up fates. These are single runs on a shared machine.

| 12,000 switches in 7 cells | localizers' cores | paged in 10 s |
| --- | --- | --- |
| the other decider, 20 s | 2.17 | 15 of 15 |
| as first written, 20 s | 1.91 | 3 of 15 |
| with the screen's prior following the fleet's size, 24 s | 1.64 | 26 of 29 |

With 30 faults in two seconds, six times the drill's density: 6, then 26, and 29 with 2.5 times the allowance of marked probes.
The prior was a fixed score of 6, while a trial opens at 9.7 in such a fleet. Two parts of one ToR then explained each other's losses, and no ToR's trial ever opened.

With no fault at 1,200 switches, most marked probes went to ten ToRs whose queues always drop 0.04%: each was cleared and tried again at once.
Once a trial has shown light queues, the screen now counts only loss beyond them.

| seed | trials open at those ToRs | thousands of marked probes a second |
| --- | --- | --- |
| 1 | 8.7 to 2.5 | 174 to 176 |
| 2 | 11.6 to 2.9 | 186 to 123 |
| 3 | 10.8 to 3.2 | 154 to 125 |

In seed 1, trials at other ToRs rose from 1.4 to 4.9. Why was not found.

### On real processes it fails

`tenth-production` with the switch on, at 355cfa5d with the localizer's process mended to start this decider. One run, on a shared machine:

| in time | never paged | false | median | never resolved | partial | copies a second | busiest localizer | all processes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 53 of 60 | 2 | 0 | 2.24 s | 33 alerts | 19% | 2.3 million | 0.40 core | 3.73 cores |

The probers were at full load and kept 59% of their pace. Mends followed in 58861b71, but the drill has not been run again, so nothing shows that they are enough.

## What is left

As it stood then. [experiments-parity.md](experiments-parity.md) has what was done since.

- On switches that overwrite the inner DSCP, arms are marked over most of their route, and the cell's doses do not allow for those copies. A change of mode hides marks for about 1.2 s.
- These notices are not given: `ambiguous_loss` for a whole pod or beside a dead twin, a lone prober's `prober_loss`, and `link_shut` beside a switch without IP-in-IP.
- The bench in `tests/localizer` feeds only the other decider. Only scenario tests can hold both, with `pytest --experiments`, and no routine run passes that option.
- With it, cases in `test_lone_prober.py` and `test_own_drops.py` fail. The latter patch the other decider's surveyor, but a leaf's fault is also really missed there while the only prober is in trouble.

## Wrong guesses and bugs on the way

- Outcomes took a leaf's missing copy as proof that a probe never got there, even where the leaf was not to copy it.
- An alert's packet capture took the layers of IP-in-IP for the outward hops, and so showed a pinned probe at its ToR as a reset.
- Numba cannot type `:=` inside an inlined step, and says only that the type of a nameless variable cannot be determined.
- A localizer's process named the other decider outright. So a whole drill ran that one on the experiments' messages: it paged 0 of 60 faults and read them healthy.
  The simulator could not show it. `tests/localizer/test_process.py` now starts both.
