# Lossless queues: finding where a pause begins

In a class that is declared `lossless`, each prober keeps the delay of every reply, and names a server's port whose NIC is behind its rack's in that class and not in the default one.
A port between switches is the standing queue that has no held port beyond it. No probe is added and no localizer hears of any of it, so the decider has no new case.
A prober also waits longer for that class's probes before it lets them count as lost.

## The problem

A pause holds one class and drops nothing. It spreads upstream, so the port where it begins lies behind other held ports, and no quick probe ever clears those.
The search for standing queues left out ports towards servers, and with a full spread it isolates nothing. A storm at one NIC gave only `slow_rack` and `slow_replies` for each rack of its pod.
With about 100 ms at each port it was worse: zigzags took a second, and most of 32 sound switches were paged within 15 s.

## Where the figures come from

| option | why not, or why |
| --- | --- |
| the existing sample of 20,000 replies a second | at 25,000 NICs a prober that is one reply in 3 s for each NIC and class |
| that sample as a screen, then probes aimed at the rack | a new kind of round, and a storm that has not spread would still slip through the screen |
| loopbacks with the lossless DSCP in one layer only | it would time each port alone, and give the direction. But a plan has one DSCP for a segment, some chips overwrite the inner one, and it cannot reach a NIC |
| a regression over the loopbacks' routes | adding a wait to all of a switch's ways in and taking it off its ways out changes no round trip, and a port above the leaves gets six loopbacks a second from a prober |
| **a lag for every reply, in an array beside the rows** | the baseline already gives each NIC 38 probes a second in each class. The array is empty without a lossless class |

Only the last was built. Adding up a round of 1.5 million replies for 25,000 NICs took 10 ms, and judging it 7 ms, on a busy machine: 3.4% of a core, in one piece twice a second.
The write for each reply was not measured by itself. Nothing was run at full size.

Without a lossless class, three simulations (`production`, `cells`, and `real-gear` with the probers' errands) had the same probes, fates and alerts before and after, and every campaign drew the same scenario.

## Late is not lost

A first look takes a missing reply for lost, and waited at most 0.3 s. It now waits, if a lossless probe is missing, for half as long again as the slowest recent loopback, up to 1.3 s.
That is asked again every 40 ms, since at a storm's onset each later loopback shows that more may come. Beyond 1.3 s the class's probes count as unsent, and coverage already says `partial`.
In the same storm of 100 ms nobody is paged, and 0.1% loss at a leaf beside it is paged in about 2 s.

That was not enough. In `85400112` a sound ToR was paged for 0.1%, while its hosts were stalled and its uplink held for 20 ms. A stalled host answers at any moment, so at each look some reply
had been copied at the ToR and was still waiting. The prober now also waits, for up to 0.6 s, between the setting aside of the copies and saying what it heard.
Without loopbacks it knows of nothing to wait for. Waiting by the NICs' own slow replies instead was tried and left out, since two such storms beside stalled hosts paged nothing false without it.

## Wrong guesses

The campaign `storms` found the first three in its first five seeds, and an independent test the next two.

| guess | what came of it | now |
| --- | --- | --- |
| a NIC can be held against its rack's quickest | in `85400102` a whole rack was named, most likely as stalls began: the NICs that stayed in one spoilt round seemed quick | it is held against the mean, which an outlier can only raise. The quickest decides only who else is listed |
| replies are independent | in `85400101` a NIC was named for 40 ms just after a storm elsewhere, as happens if it falls silent in the round in which that ends | each NIC's worst round is left out |
| a switch whose own port is held can be left out for as long as that is reported | the report of the port above outlasted it by 2 s | the api node remembers for 15 s |
| while there is a pause, all delay in its class may be its doing | a slow rack in another pod never warned | only in the pause's pod, or in a pod that is mostly slow |
| the first pause by name will do as the cause | it was a server that was itself paused | "one of 13 pauses" |
| a port with no held port beyond it is where the pause begins | an audit at 207 switches saw up to five ports named for 5 s as a storm ended, since the ports beyond them were cleared first | beside another pause, such a port must last for 10 s |
| the mean of four seconds is the figure to give | a port of 25 ms was first said to add 3 | the last round's, if that is more |

## What round trips cannot show

A server that is sent pauses holds its replies, and one that sends them has its probes held. The round trips are the same, so such ports list each other.
The lab's NICs have no queue, and it holds a paused server's probes on their way in instead. The campaign pauses no servers, and puts no storm on one that is off or stalled.

## The campaign

Nine seeds of `storms` ran, each for 4 to 9 minutes of CPU: `85400100` to `85400104` on the first version, and `85400102` and `85400110` to `85400113` before the last mend. All 18 storms were named, in 3.9 to 6.7 s.
The second lot had no false pause. Two of the nine passed every check.

| seed | what failed besides the above | with no storm |
| --- | --- | --- |
| `85400100` | no notice for a ToR that was off beside a dead leaf | the same |
| `85400101` | a dead ToR waited for its mirror, and was never paged | the same; with the class undeclared too, and so other draws, it was paged |
| `85400102` | a black hole was paged after 18 s; 139 outcomes were undecided where 123 may be | not paged in 11 s; the outcomes were not compared |
| `85400103` | two ToRs' faults were late or missed | the same |
| `85400104` | two ports' faults took 15 and 16 s | not compared |
| `85400113` | a flapping fault's alert was still open after 60 s | it ended after 45 s. A storm that holds every rack puts off an all-clear |

## The drill

`drills/pfc-storm.yaml` ran three times on three shared cores, and passed twice. The second run named both storms, in 5.7 and 5.5 s, and failed `healthy_when_quiet` with 15%.
Its record was not kept. In the third the probers shed to about half of their pace, so too little CPU is the likely cause.
