# Rates, all-clears and notices while nodes fail

An alert's interval now runs from the losses that surely were its fault's to all that may have been, plus chance at each end.
A mended fault's clean spell is ended only by losses that the fault could have had, and it survives a takeover.
Most of what was put down to failing nodes also happened without them; the failures made it commoner.

## The rate

**The problem.** In the audits a 95% interval held the true loss in 74 to 82% of alerts, and one rate was six times too low ([OUT16](bugs/OUT16.md)).

**The first guess was selection:** a page comes when losses happen to bunch, so its rate should read high. That was wrong.
In one run of `larkfield-production`, 29 of 239 intervals lay below the truth and 3 above it. Links read 0.75 of their loss at the median, on over a hundred losses each.

The simulator then set each proof's rows beside the wire. The probes were counted rightly, and losses were missing:

| cause | how it showed | now |
| --- | --- | --- |
| No later probe vouches for the mirrors beyond a run's last probe. So its loss may lie anywhere further on, and is not logged. Marked boosts are runs of two | 318 losses of 534 on the wire; the commonest miss | such rows are kept apart (`Evidence.unweighed`), and counted for the rate |
| The count began before the fault, and one stray loss came early | 0.016% for 0.1%, until an update 0.6 s later | the interval allows for the likeliest onset among the count's reviews |
| Copies went to a failed analyzer. Loopbacks are counted by their plan, but their losses need copies | 1.0% for 3% on the test bench. The audit's 0.49% had just this shape: 30 losses from about three looks, of 6,000 probes, 3 s after two analyzers failed | every loss that the fault could have had counts for the upper end; many of them raise the estimate, by 2.5 |
| A row may stand for several losses | too narrow an interval for loud faults | the upper end goes by the effective number of samples |
| A lower rate is told only because it came out lower | 3 of 5 updates missed | its interval reaches as high as that of both counts together |

The first raises the estimate only in a large fleet. In a small one it moves only the interval's upper end.
There a better estimate would change when alerts are updated, and so which probes are sent in every seeded simulation; and the gain is small, since updates come quickly.

| intervals that held the true loss, on firing | before | after |
| --- | --- | --- |
| the first simulation looked into, with only the interval's upper end changed | 20 of 29 | 28 of 29 |
| five simulations of 60 to 88 switches under a large fleet's rules, three with failing nodes; the rules were made on these | 110 of 136 | 133 of 136 |
| the audit's `crowded` scenario on real processes, seed 9870 | 33 of 36 | 36 of 37 |
| `tenth-production` with failing owners on real processes, seed 9871 | 53 of 58 | 57 of 58 |
| **four such simulations on unused seeds** (9300021 to 9300024), three with failing nodes, with the final rules | 93 of 114 | **103 of 109** |
| `crowded` again, seeds 9872 and 9873; only the second with the final rules | not run | 36 of 39; 39 of 39 |

The cost is width. In the `crowded` pair an interval's upper end was 2.8 times its lower at the median, and is now 3.4 times.

**Tried and dropped.** Dating the onset by the first loss: a stray defeats it. Counting possible losses from the first weighed one: when copies come back, the missed losses are all before it.
Comparing a recount with the raised estimate: the recount lacks the same losses, so it told a fall to 0.017% as a fault ended. It is now compared with the weighed rate.

**A mistake.** For a while the onset raised a large fleet's estimate too, without bound. Losses that are told late come with no probes, and passed for a sudden rise: 66 times on the bench, and most likely the nine times of [CHG7](bugs/CHG7.md).
It now moves only the interval, and no estimate is raised by more than 2.5. The rows above that do not say "final" were measured before that.

**Not tried.** The same missing losses lower the odds that a fault is `critical`, and so delay pages. Weighing them would change every proof.

## Late all-clears

Simulations with one failure at a time had none: the slowest of 56 took 51 s at 88 switches, and of 46, 55 s at 1,200.
So the audit's `crowded` scenario was run on real processes, with each holder's trials written down twice a second. After any gap an all-clear takes 45 to 50 s, so a spell that begins again 10 s late is too late.

| what ended or lost the spell | seen | now |
| --- | --- | --- |
| A neighbour's losses, which the mended fault could not have had. They are explained away only once the neighbour's fault is proved, and a new holder knows of none | a leaf after 81 s; on the bench, never | the fault's own losses are counted from the log. If they are few, the others are only a gap |
| A policer that a new holder meets for the first time | a ToR after 69 s, and another after 61 s | cut runs of loopbacks are not a quiet random fault's |
| One stray, in a count that still held the fault's old losses | a ToR after 58 s | in a large fleet it takes two |
| A standby took a neighbour's losses for a sight of the fault, and so refused its owner's spell | a leaf after 77 s | they no longer count as one |
| A new owner dropped the last view's spell if it had not yet read the alert, or had a few losses to weigh | by reading the code, then on the bench | the spell waits (`search/spells.py`) |

The odds that an all-clear needs are unchanged. With nine faults that lasted 66 s, three more beside them and an analyzer failing every 9 s, no holder's spell passed 7.2 s while its fault went on.
A weighing's rows alone would not have done for the first rule: they are only those that its lead could have had, so the fault's own may be missing from them.

The same drill, seed 9870, had two all-clears after 69 and 81 s before. With the first, part of the second and the last rule it had one after 61 s, which spanned a restart of everything and so was allowed.
Seed 9872 then had one after 77 s, which showed the fourth cause. **With all the rules, seed 9873 still had one of 48 after 79 s.**
That is one run each, on eight cores. The last was scored from its alerts alone, since a file of its record was deleted by mistake. [N966](bugs/N966.md) has what is left.

## Notices

| false notice | cause | now |
| --- | --- | --- |
| `prober_loss`, long after | only the owner faded a prober's losses, so a standby told of them at any later takeover | every holder fades them |
| `hosts_off`, just after a dead ToR is back | likewise, only the owner noted what voids a notice. Found by looking for more of that kind | every holder notes it |
| `hosts_off`, for hosts that are only silent | with 90% of copies lost, a third of the ports have none by chance. It needs no failure | the ports that do show copies must average two |
| `hosts_silent`, for one stall of 4.99 s | a prober's pause counted as silence | the time counts from the first report that lists the host. One host's notice comes about a second later |
