# Probing: a thin unmarked baseline, and marked runs where it loses something

> Partly superseded: the baseline and the runs stand, but the rules for what counts as evidence, and the figures, are those of a localizer that has been replaced. See [deciding.md](deciding.md) and [queues.md](queues.md).

**Decision.** Unmarked probes watch every switch. Each loss is repeated with a mark to learn its path, and a suspect
gets marked probes in *runs*: several sent back to back on one flow. What the rest of a run met says why one was lost.
This replaced the first method, which is at commit `76b4663`.

## The problem, and how we knew

The first method was fitted to a lab in which a missing reply had three causes. When the lab learnt to reboot servers,
shut links, police IP-in-IP and fill queues, it failed. On four `production` scenarios it alerted 33 of 87 faults in
time, called 35 healthy and named 23 sound switches. Each new condition would have needed a rule of its own in each of
its five kinds of probe, so we replaced it instead of extending it.

## What a run shows

The probes of a run meet the same path, queue, policer and host in the same microsecond.

| The rest of the run | Cause | Is it evidence? |
|---|---|---|
| a later one got through, undelayed | random loss | yes, and each loss counts |
| only earlier ones got through | a policer | not where one has been seen |
| some were held in a queue | congestion | only for a `congestion` warning |
| all were lost | an outage, a black hole, a shut link, a host that is off | as one event, once the link is shown alive |

A run also mends its own paths: a copy that one probe lacks, another has.

## Options tried

| Question | Tried | Seen | Kept |
|---|---|---|---|
| Census probes | single | under a budget a border was never named: one lost copy hid the path | pairs |
| Large probes | at the promise's rate everywhere | 1.2 µs each; `larkfield` needed 13.5 cores and found 104 of 300 | capped by `max_gbit`, and coverage says what that leaves untested |
| Wait for copies | fixed at 30 ms | with slow mirrors most paths had holes, and losses were put one hop early | until 93% have usually come, 15 to 250 ms |
| Where a whole run was lost | each probe's own last copy | one run gave several places | the furthest copy of any of them |
| Repeating a lost loopback | always | after a switch was turned off, repeats went round it, and 44 of 55 sound switches read `partial` for 15 s | only if the repeat takes the same route: 3 of 55 at most |

## Wrong guesses

- *A policer takes only the ends of runs.* When a token arrives within a run it lets a later probe through, which looks
  like random loss. So a switch that has been seen to police has those excused too, and is spared.
- *A run's probes are lost at one place.* Not if a host's policer took the tail and the head was lost on the way back.
  Sharing the head's place multiplied a prober's 1.4% loss into a ToR's 4.7%. Forbidding all sharing across the host
  was wrong too: beside a dead spine it gave 21 racks a `last_hop_loss` notice.
- *More follow-up is always safe.* With mirrors policed at 10,000 copies a second, our own probes took the borders'
  copies away. Follow-up now slows where copies thin out, but only for that switch; see the README's known limits.

## What was lost with the first method

It could name a ToR that eats both a packet and its copies at a host port while the whole rack is stalled, by waiting
for late replies. The new one reports such a ToR as `partial` and raises no alert. The tests for it are kept, and are
listed in `tests/known_failures.txt`.
