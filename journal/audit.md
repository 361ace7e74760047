# Checking from outside

The drills' checks were written with the system, and their faults were chosen by those who knew it. `audit/` was written
from the documents alone, and draws every field of a fault at random. [docs/promises.md](../docs/promises.md) lists its checks.
Every run, each on 8 cores:

| seed | the drill's own verdict | what the audit found |
| --- | --- | --- |
| 70411 | 45 of 47 alerted, one after 10.3 s, with the lab up to 1.6 s behind | a ToR with a 5% black hole was healthy; counters fell; two wrong links |
| 28113 | 44 of 47; one alert never resolved | the same black hole; the dead ToR's alert |
| 55902 | 43 of 45; no ledger for 11 s | a change to the relay, made for the audit, had broken the lab |
| 55902, relay mended | 45 of 45, passed | outcomes 10.6 s after a full restart; counters fell; the black hole; 6 false notices |
| 81377 | 44 of 44, passed | the black hole; another called `loss` |
| 36620 | 44 of 44, passed | counters fell once more, after a cut; a spine's own fault began while a link's alert was open on it, and got no new one |

No run had a false alert, or lost, repeated or reordered an outcome, an alert or an acknowledgement.

## What was mended

- **A dead ToR's alert stayed open, and the localizer spun.** A switch's file keeps its newest 96 clues, and naming it
  closed only those. Older ones stayed with its leaves and accused it again, which restarted its clean spell. The first
  guesses, a restarted localizer and a stray drop among the rechecks, were wrong. In a small simulation, three seeds of five
  did not finish in 50 s, and their stacks showed the loop.
- **A black hole at a ToR's host ports, with the copies eaten, got no notice**, since only single losses counted. Dead
  flows count now. Counting each flow gave 7 and 6 undisturbed racks the notice in two runs; counting each NIC gave none.
  Beside a known fault on a leaf of the pod, the prober still explains those flows away.
- **A view held up by a cut landed 7 s late, and was served as fresh.** The API now passes over a view whose probers'
  counters are behind the last one's, and a localizer that starts afresh forgets the counters that it had. That is not enough: in the last run they fell again.
- **After a full restart, the last outcomes took 10.0, 9.8 and 10.6 s.** Batches that are open when an analyzer starts now
  count as a second old: 9.5 s.
- **The relay let a process through that started during its node's cut**: 8 and 7 connections, in the 0.5 s for which it
  remembered the node's processes. Asking for every thread's children at each call closed that, and stalled every node in
  the third run. Now it asks only main threads, and one look serves all waiting calls.

## Where the audit itself was wrong

- It demanded alerts for a ToR that eats replies with their copies, which [no design can decide](../docs/outcomes.md). Those
  were all five faults never alerted in the first two runs. It still draws them, and now demands the notice, and that the
  ToR is not healthy.
- It allowed no untrue timeout. One lost copy makes one, so it now has bounds: see the table of promises.
- It called a link's faulty end falsely healthy when the alert was kept under the other end, and counted a fault's 10 s
  from its onset even under maintenance.
