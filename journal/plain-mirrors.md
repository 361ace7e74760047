# The main job on plain, policed mirrors

**Decision:** mend how probes are shared out, and build no marks by segment. In a large fleet a suspect's own mirror allows 8 to 17 marked losses a second, which is enough.
The time went elsewhere: repeats were cut in the whole fleet, the probers halved the orders for new pages, shadows were never sent, and ToRs were tried with probes that prove nothing.
A topology may also state each mirror's limit. **The drill at full size does not yet pass:** in its last two runs one and three pages of 300 were late. See [the second look](#a-second-look-at-full-size).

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

Three of those six late faults began while an analyzer was dead.

## A second look at full size

Each owner logged its urgent trials three times a second, and why its switches read `partial` every 4 s. `tenth-plain-mirrors` already passed, with a p99 of 4.2 s and 3.6% `partial`.

| cause | what it did | the mend |
| --- | --- | --- |
| A switch without egress copies was treated as one whose mirror misses most | all the runs that one outage took counted as one, so a run of 24 gave a fifth of its odds against a deep queue. Six of the ten slowest pages were for outages | each run counts, unless the mirror does miss many |
| A limit was the most in any half-second report | a busy analyzer's reports are of a longer time, and a dead one's last report stayed in the sum. 20,000 read as 25,000 to 31,000, so trials ran overrun | copies are divided by the true time, and old reports are dropped |
| A switch's own reading stood against its level's | one read 6,000 for a whole trial | five policed mirrors of a level outweigh it |
| A level's limit was forgotten after a minute without an overrun | the next trial overran its mirror again | it is kept for 15 minutes |
| A link that lost 2% was taken to swamp its switch's mirror with repeats | the whole fleet's repeats were cut for 3 s, and 50% to 99% of ToRs then read `partial` for 10 s. That happened three times a run | a cut begins only if so many repeats are really seen. **That is not enough:** see below |
| A ToR's loss of replies needs 14 to 20 marked losses to be `critical` | it was the slowest ordinary fault | its rack's unmarked losses add to the odds, as where no loopback goes |
| Loopbacks to a ToR without egress copies stopped once three losses were due | by chance one such trial in twenty then had only routed probes, which prove nothing | they go on until six are due |

One run each, on 32 cores and different seeds. Each row adds to the one above. From the fourth on, the probers also had a higher `max_rate`, which took production's `partial` from 12% to 5%.

| | in time, of 300 | p50, p99, worst s | mean s: outages at a ToR (7); a ToR's replies (59) | `partial` |
| --- | --- | --- | --- | --- |
| 7f78eea2 | 297 | 3.2, 9.9, 11.3 | 8.5; 4.3 | 19% |
| the same, traced | 298 | 3.2, 9.9, never | 8.7; 4.2 | 15% |
| each run counts; limits over a whole second; more shadows; a link's loss divided by its side's links | 297 | 3.1, 7.8, 15.6 | 3.8; 4.5 | 14% |
| limits by single reports and their true time; the rack's losses | 298 | 3.0, 7.4, 11.5 | 5.5; 4.1 | 9.9% |
| repeats as seen, in place of that division | **300** | 2.9, 6.3, 9.1 | 5.3; 3.6 | 9.8% |
| **as kept:** no extra shadows, and five policed mirrors to outweigh a reading where two had done | 299 | 3.0, 6.6, 10.1 | | 3.9% |
| the same at 50fe8fc3, untraced | 297 | 2.9, 7.8, 12.8 | | 6.0% |

No run had a false alert. The last two rows also hold other changes of the same hour. Their four late pages were proved after 7 to 10 s, and three of them were written 2.5 to 5.7 s after that.
The tenth, as kept, passed on seed 84300062: p99 4.2 s, and 3.2% `partial`.
On real processes at a tenth of the size, six outages at ToRs took 7.6 s on average before the first mend, and 5.0 s with it and with limits that read half too low.

### What failed

- **Limits over a whole second,** to leave out what a policer has saved. Most overruns are briefer, so limits read 10,000 to 16,000, and nothing then overran them to show more.
- **Three times the shadows** for a suspect that has lost a marked loopback ([the patch](patches/more-shadows.patch)). Leaves and spines were paged about 0.4 s sooner, in runs with other changes too, and ToRs no sooner.
  A small fabric with limits of 5,000 then missed its page, so it was dropped.
- **Either guard on the cut of repeats, alone.** With a link's loss divided, one or two cuts a run were left, for outages or while a node was away. With repeats as seen, two were left, one of them beside a 2% link whose route was being boosted.
  [Both together](patches/one-link-cuts-no-repeats.patch) have not been run. Between such cuts and node failures, 2% to 7% of ToRs read `partial`.
- **The simulator, for this.** At 160 to 1,000 ToRs it took 10 s for each second on a busy machine. Drills were cheaper.

### With stated limits

`tenth-plain-mirrors` with `states_limits: true`, on real processes and seed 84300041, passed: 30 of 30, p50 2.5 s, worst 5.5 s, and 2.7% `partial`.

| copies a second | `plan`: steady, peak | the busiest switch in each half-second report: median, 99%, most |
| --- | --- | --- |
| border | 15,945; 200,000 | 51,000; 90,000; 114,000 |
| spine | 3,986; 50,000 | 19,000; 59,000; 68,000 |
| leaf | 891; 20,000 | 17,000; 29,000; 31,000 |
| ToR | 201; 20,000 | 16,000; 26,000; 28,000 |

It is the policer that keeps the peak: at one time 14 leaves and 2 ToRs had been overrun within the last minute. Its bucket and the copies' delay let half a second have about half as many again.

## Outages against the switch's own policer

**This was built and taken out again:** it is [a patch](patches/outages-by-shadows.patch), and the last two points below say why.

In five traced runs the slowest outages all waited on one rival: the switch's own policer of IP-in-IP, with its hosts for the routed probes. Each outage gave about 0.25 in odds against that pair, and marked probes met 2.5 to 5 a second.
A policer cuts a run each time that it runs dry, and most of a suspect's loopbacks are shadows. So while that is its rival, those go in long runs, and `inference/outages.py` counts the whole ones and the cut ones with the marked.
The whole ones count for no more than the marked ones, since no copy shows where they were lost.

Six pods of 12 racks were simulated with a large fleet's budget and busy probers. Each had one fault of 1% in outages of 4 ms, which gives about as few as were met at full size. Seeds 85100021-26, on which the choice was also made:

| mean s to the page | into a leaf (12) | into a ToR (12) | out of a ToR, upwards (12) | all | over 5 s |
| --- | --- | --- | --- | --- | --- |
| before | 3.6 | 6.0 | 1.8 | 3.8 | 10 |
| **long shadows count** | 3.0 | 4.7 | 1.9 | 3.2 | 6 |
| routed controls to four racks below a leaf, alone | 3.3 | 6.0 | 2.2 | 3.8 | 11 |
| both | 2.5 | 5.3 | 2.1 | 3.3 | 5 |

- **A long count was begun afresh as a past burst.** That rule asked for a quarter of the outages to be in the last 1.5 s, which a steady fault fails after 6 s. One trace at full size shows a count lost after 6 s, and another leaf's owner proved it 5.7 s after its standby.
  Behind a policed mirror it now asks for a quarter of what a steady fault would give. No simulated run met the case, so its gain is not measured.
- **Tried and dropped,** for outages of a ToR's replies: four times the loopbacks as controls, and more short runs. The rivals fell sooner, but a deep queue is ruled out by about 80 lost marked probes, and those came later. With 5 ms outages 8 such pages took 5.0 s, against 4.4.
- **With 2 ms outages the simulator shows no tail.** Its pages took 2.9 s on average and 4.8 at worst, so it does not show all that delays them at full size.
- **At full size it did not make the drill pass.** One run, seed 85003, paged 299 of 300 in time, with a p99 of 8.0 s and no false alert. The slowest outages took 8.7 and 7.7 s, and the second got no shadows at all.
  The late page, at 11.1 s, was for 0.1% at a ToR whose trial was already open for its everyday congestion. That machine sent 39.9 million probes a second, and 19% read `partial`.
- **It moved the draws of pinned simulations behind policed mirrors.** As first written, one then told 69% as 33%. Applied only after three outages, it brought out [SIZE2](bugs/SIZE2.md) in another.

## Not built

- **Marks by segment.** They would unload the mirrors above a suspect, which here are seldom overrun, and cannot halve a ToR's two copies of a probe and its reply. No traced late page waited for them. [scarce-copies.md](scarce-copies.md#why-not-marks-by-segment) has the other reasons.
- **Keeping all orders under every stated limit.** The policer keeps the peak, and heeding far mirrors [starved the trials](scarce-copies.md#what-was-tried).

## What is left

- Outages of 2 ms come five times a second. On the way into a switch, 20 to 40 must take loopbacks before its own policer of IP-in-IP is ruled out, and those pages took 7 to 15 s. The shadows [could halve that number](#outages-against-the-switchs-own-policer).
- In three of the last four runs, the alert of one leaf or spine was not resolved within 60 s of its fault's end; in the three runs before, none. One had a 2% link, and another's alert listed three faults for one.
  The cause was not found, and may be among these mends. A tenth with 31 faults at leaves and a killed analyzer did not show it.
- While a switch is sighted, the best fit to its marked losses sometimes gives it none of them, for seconds on end.
- A localizer that takes a cell over after a failure learns the limits afresh. A stated limit avoids that.
