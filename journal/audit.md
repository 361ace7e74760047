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
| 387962 | 45 of 45, passed | outcomes up to 11.9 s after the full restart; in later runs, counters fell; no notice for the ToR without a mirror |
| 387962 and 36620, with new deadlines and fenced views | 45 of 45 and 44 of 44, passed | a wrong chip; the same missing notice; the same spine |
| 793951 | 42 of 42, passed | after the full restart, a ToR's notice was forgotten for a second |
| 917921 | one alert after 14.2 s | a link's fault began 1.3 s after the end of a fault on the spine at its other end, whose alert was still open |
| 793951, mended, and from here with twice the scouts | 42 of 42, passed | one undisturbed rack got a notice |
| 70207 | 44 of 44, passed | nothing |
| 332810 and 519120 | 45 of 45 and 44 of 44, passed | no notice for the ToR without a mirror; in the second, two undisturbed racks got one |

No run had a false alert, or lost, repeated or reordered an outcome, an alert or an acknowledgement.

## What was mended

- **A dead ToR's alert stayed open, and the localizer spun.** A switch's file keeps its newest 96 clues, and naming it
  closed only those. Older ones stayed with its leaves and accused it again, which restarted its clean spell. The first
  guesses, a restarted localizer and a stray drop among the rechecks, were wrong. In a small simulation, three seeds of five
  did not finish in 50 s, and their stacks showed the loop.
- **A black hole at a ToR's host ports, with the copies eaten, got no notice**, since only single losses counted. Dead
  flows count now. Counting each flow gave 7 and 6 undisturbed racks the notice in two runs; counting each NIC gave none.
  Beside a known fault on a leaf of the pod, the prober still explains those flows away.
- **A view held up by a cut landed 7 s late, and was served as fresh.** Views are now fenced and dated by revision:
  [api.md](api.md).
- **After a full restart, the last outcomes took up to 11.9 s.** The analyzers waited for probers that were dead:
  [deadlines.md](deadlines.md).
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

## A second look at those changes

Someone who had written neither the relay nor the audit read them against the promises.

| change | finding | now |
| --- | --- | --- |
| the relay | One look for all waiting calls is sound. But a caller that had hung up before the look had no owner, and its bytes crossed the cut | such a call is held until the cut heals |
| a notice in place of an alert | Right for those faults. But any kind of notice passed, and so would one for every rack | it must be `last_hop_loss`, and no undisturbed rack may have one |
| bounds on untrue outcomes | The 1 s line excuses no `network_timeout`. A dead switch's drops could hide all of a quiet fault's. Calling everything undecided passed | 1 in 100,000; a bound for each fault; at most a tenth of the answered probes undecided (4.2% and 5.1% were) |
| a link's other end | Any alert that named the switch as its peer, at any time, left neither end checked | the alert must be for that link and during the fault, and its own switch must not be healthy |
| maintenance | As strict as the promise: the 10 s start when an alert is first allowed | unchanged |
