# The main job on plain, policed mirrors

**Decision:** mend how probes are shared out, and build no marks by segment. In a large fleet a suspect's own mirror allows 8 to 17 marked losses a second, which is enough.
The time went elsewhere: repeats were cut in the whole fleet, the probers halved the orders for new pages, shadows were never sent, and ToRs were tried with probes that prove nothing.
A topology may also state each mirror's limit. **The drill at full size does not yet pass:** see [the last runs](#at-full-size).

The gear has no sequence numbers and no egress copies. Its mirrors pass 20,000 copies a second at ToRs and leaves, 50,000 at spines and 200,000 at borders.

## Where the time went

One run of 12,000 switches at c837807c paged 283 of 300 faults in time, and 84% of undisturbed switches read `partial`. Its ground truth gives each fault's lost probes, second by second.
Most late faults had lost 60 to 100 unmarked probes in their first three seconds, and got no marked probe for three to eight. So copies were not what they lacked.
Each faulty switch's trial was then logged every 0.4 s, in a second such run and in simulations.

| cause | what it did | the mend |
| --- | --- | --- |
| Any suspect with an overrun mirror cut the repeats of lost probes, in every cell | the screen heard of one loss a round from each rack. Probes count towards `healthy` only as far as their losses are repeated, so nearly all ToRs read `partial` | they are cut only for a loud fault whose repeats are a sixteenth of its copies |
| Each mirror's limit was learnt by overrunning it | losses without copies are put on far switches, and lower the rate. One ToR's margin fell from 18 to -6, and stayed there for 5 s | a mirror is expected to pass what the policed ones of its level do |
| Without egress copies, a ToR that lost on the way down got probes for its hosts | no such loss can count, since a host may have had it. Three ToRs waited for 15 to 18 s | the trial aims at losses that no host can have had, and behind a policer sends loopbacks from the start |
| A route's marked boost was refused if any mirror on it was policed | a fault that only loopbacks meet never became a suspect | it is refused only at a suspect's mirror, or where most limits are tight |
| The probers cut an overbooked cell's orders evenly | streams that a mirror had already limited were halved again | those for new pages are cut last |
| A busy prober sent shadows after its top-ups, which take all that is left | hardly any was sent. That is why [they gained nothing at size](shadows.md#at-size-they-gain-little) | they come before first boosts and top-ups |
| Shadows began only after two marked losses, at half their rate | they were sighted after the marked probes had shown as much | they begin at a strong suspect's first, at the full rate |
| The allowance of marked probes was that of a fleet with egress copies | the cells together wanted more for about a third of the time | it is half as large again where no switch makes any |
| A count of outages began again at 40 losses | that was just before they would have ruled out the ToR's own policer of IP-in-IP | it runs to 80 behind a policed mirror |

## What each gained

One cell of that fleet was simulated: 34 pods with their share of the allowance and of the probers, for 44 s. It had 1.4 times the drill's faults, of its shapes, on random switches, and two more in outages.
No other cell lends it probes, so it is harsher than the fleet. Each row adds to the one above. Differences under 0.2 s may be chance.

| seeds 83200002-07, tuned on: 120 faults | late | over 7 s | mean s, counting 12 at most | `partial` |
| --- | --- | --- | --- | --- |
| c837807c (the first three seeds; two of its faults were not due) | | | 3.9 | 42% |
| repeats (the same three) | | | 4.0 | 13% |
| expected limits, all six seeds | 3 | 14 | 4.5 | 13% |
| the aim, and marked boosts | 3 | 13 | 4.4 | 12% |
| new pages cut last | 2 | 10 | 3.8 | 12% |
| shadows sent | 3 | 12 | 3.9 | 12% |
| a larger allowance; more short runs for outages; limits from what passed; and other changes to the screen | 0 | 2 | 2.9 | 11% |

The first two rows have other faults than the rest. In one cell, repeats cost coverage but no time: the delay needs another cell's suspect to cut them.
Expected limits by themselves gained nothing, and probably lost: an order that overran its mirror had made up for the probers' cut.

The same on seeds 83200021-25, with 91 faults. Only the choice among the last three rows was made on them. The later trees hold other changes of the same hour.

| | late | over 7 s | p50, p90 s | mean s | `partial` |
| --- | --- | --- | --- | --- | --- |
| c837807c | 1 | 12 | 3.6, 7.2 | 4.1 | 39% |
| all of the above, and the count of outages | 0 | 2 | 2.9, 5.2 | 3.2 | 15% |
| the same with no shadows at all | 0 | 1 | 3.0, 5.0 | 3.1 | 14% |
| **shadows from the first marked loss, at the full rate** | 0 | 1 | 2.5, 4.3 | 2.8 | 11% |
| the same from the moment that a suspect is strong | 0 | 0 | 2.4, 4.3 | 2.7 | 10% |

The last is no better beyond chance, and shadows suspects that have lost nothing. No run had a false statement.
What is left of `partial` is not the policers' doing: one seed had 19% with them, and 16% without. Its pages took 3.0 s on average with them, and 1.4 s without.

## Wrong guesses

- **That a fault's rate shows whether its repeats swamp its mirror.** Behind a swamped one, 11% read as 0.3%, and was paged as 0.45%. The rate is now scaled by the missing copies, and such a trial counts afresh for its first 2.5 s.
- **That volume alone should decide.** Then 0.1% at a spine cut the fleet's repeats for a few seconds, and nine ToRs in ten read `partial`.
- **Extra loopbacks for every ToR without egress copies.** Beside a border that lost 12% all the ToRs were suspects, and weighing those losses put the border's page off from 0.6 s to 4 s. They are now sent only behind a policer.

## At full size

`larkfield-plain-mirrors` on 32 cores, one run each. Other work kept the last runs' probers at 92% of their pace, and then every ToR reads `partial` for want of probes.

| tree | million probes a second | in time, of 300 | p50, p99, worst s | false | `partial` |
| --- | --- | --- | --- | --- | --- |
| c837807c | 38.1 | 283 | 4.4, 18.2, never | 0 | 84% |
| repeats alone | 32.7 | 287 | 4.5, 15.0, 18.1 | 0 | 87% |
| 1df1e3a9: all but the count of outages, and misread limits | 31.8 | 294 | 3.8, 11.4, 14.3 | 0 | 86% |

Three of those six late faults began while an analyzer was dead. The later mends have not been run at this size, and `tenth-plain-mirrors` not at all. A stated limit has been simulated, but not drilled.

## Not built

- **Marks by segment.** They would unload the mirrors above a suspect, which here are seldom overrun, and cannot halve a ToR's two copies of a probe and its reply. [scarce-copies.md](scarce-copies.md#why-not-marks-by-segment) has the other reasons.
- **Measuring a limit in `preflight`.** It takes tens of thousands of probes for each switch, where that command sends about a hundred. It keeps a stated limit in the topology that it writes.
- **Keeping all orders under every stated limit.** The policer keeps the peak, and heeding far mirrors [starved the trials](scarce-copies.md#what-was-tried).

## What is left

- A ToR's loss of replies gets at most 8 marked losses a second, and `critical` takes 14 to 20.
- Outages of 2 ms come five times a second, and about 20 must take loopbacks before a policer is ruled out. That is 4 s at best. That loopbacks and routed probes die in the same moments would show it sooner.
- A late prober sends in bursts, so limits are then read between 11,000 and 31,000 for a true 20,000.
- A localizer that takes a cell over after a failure learns the limits afresh. A stated limit avoids that.
