# What is known of a part

`safe`, `clear`, `passed` and `mitigated` all read one record, in which each switch, link and port is seen to carry traffic, seen to be out, or unknown.
Only a routed probe that both ends copied shows that a link carries traffic. A drain waits for such probes that were sent after the question.
Paths come from the wiring, and not from the probers' levels.

**The problem.** A part counted as sound unless a notice said otherwise, and notices lapse with their probes. See [SAFE2](bugs/SAFE2.md), and SAFE1 to SAFE8.

| what could show that a link is up | why not, or why |
| --- | --- |
| no notice, and more rules for when notices can be trusted | each blind spot that nobody thought of passes |
| marked loopbacks | a ToR may end no IP-in-IP, and real routing may send one round a shut link. By estimate, a spine's drain at 12,000 switches would wait 9 s for them |
| **the census's copies** | they need no new probe. A large fleet follows one run in four, which is two a second on each link |

Only the last was built. A view has a byte for each link and port: an age, and which ways anything passed. Sizes are left to each switch's `healthy`, and to `verify`, which states its own.

## Measured

`python benchmarks/reassurance.py 0 80` asks about 10,570 questions on 16 wirings. For 0.2.0, only `answers/desk.py` was changed to call its functions.

| | false at 0.2.0 | false now | `unknown` at 0.2.0 | `unknown` now |
| --- | --- | --- | --- | --- |
| `drain-check`, sound fabric | 23 of 928 | 0 | 3.1% | 3.3% |
| `between`, sound | 0 of 912 | 0 | 2.1% | 5.0% |
| `verify`, sound | 0 of 96 | 0 | 6.2% | 6.2% |
| `drain-check`, with troubles | 41 of 3,693 | 0 | 20.7% | 27.5% |
| `between`, with troubles | 4 of 3,638 | 0 | 48.8% | 47.7% |
| `verify`, with troubles | 3 of 359 | 0 | 61.8% | 62.7% |
| `mitigated` | 1 of 948 | 0 | | |

Of 1,396 true yeses on sound fabrics, 1,369 stand. The other 27 were `clear` for globs that silently left out the hosts of a prober's ToR. `mitigated` is said 112 times, where it was 143.
These seeds are not unused: they found the first two wrong guesses below.

**Costs.** `safe` takes 2 s on a small real cluster. With made-up ages at 12,000 switches, it needed 1.8 to 2.3 s of probes, and one check took 0.12 s; no cluster of that size was run.
All views together grow from 43 to 206 kB there, twice a second.

## Wrong guesses

- That a drain need mind only the racks that it touches. With two tiers, one uplink's drain can part its rack from another that is not probed.
- That only `carries traffic` has to be fresh. A spine that was back with no mirror read as off for 3 s, so a drain that rests on such a part now waits 4 s.
- That a switch which no probe reaches is out. See [BRS2](bugs/BRS2.md) and [BRS4](bugs/BRS4.md), which the seeded test did not find.
