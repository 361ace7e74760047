# Proving a repair

The probers send a verification's probes in rounds of their own, count the answers themselves, and leave the counts in the ledger. No localizer hears of them.
Each link of the part gets its own bound, and its own control. It passes by every probe that got no answer, and fails only by those that were surely lost.
Whatever probes cannot show, such as which cable of a bundle they took, makes the answer `unknown`.

| how it could be done | why not, or why |
| --- | --- |
| wait for the alert to resolve | 30 s without loss gives no bound, and there is no alert for a part that was drained in time |
| have a localizer open a trial | marked probes cost copies, a trial is built to find loss and not to bound it, and there are two kinds of localizer |
| send them as follow-up | a host with five times its rack's probes loses five times as many, which the test of ports would take for a bad cable |
| **rounds of their own** | one read of the ledger a second for each prober. Two seeded simulations gave the same probe IDs, copies and alerts before and after |

**A switch is each of its links.** With 98 links, one that loses 0.1% makes a mean of 0.001%, which would pass.

**A fixed time.** Stopping as soon as the bound is reached would take a fifth of the probes, but it needs a wider bound to stay honest, and two seconds say little of a link that flaps.
Ten seconds also let the localizers notice a shut link. That matters: real routing may send a pinned probe round it, and every probe would come home.

**Policers.** 10,000 loopbacks a second can overrun a limit on IP-in-IP that the baseline stays under. That would fail a sound link, and take the baseline's probes too. So a stream that loses over 2%
in a round drops to a fifth, down to 100 a second, and what it lost until then counts only against a pass. In the simulator, under a limit of 5,000: `unknown`, and no alert. A dead link still fails, by 4,953 of 4,953.
A policer that took under 2% was at first taken for loss: of 49 limits from 3,000 to 15,000 a second, each with a burst of 200, 7 failed a sound link.
Now a stream slows by a fifth after about 8 losses, and only later ones count towards a failure. None of the 49 fails. All are `unknown`, since what the policer took still counts against a pass.
The cost, on four seeds each: links that lose 0.1% and 0.4% still fail, and one that loses 0.003% still passes, but 0.05% is `unknown` in ten seconds, where it failed three times in four.

**A wrong guess.** Any moment in which an end was unobserved first voided a pass. A prober's death makes its racks `not_probed` for a moment, and so turned 0 lost of 56,145 into `unknown`.
The localizers forget nothing of the links meanwhile, so that reason now counts only at the end.

**A second one.** Eight seeds of `production`, `real-gear` and `innocent` (9300000 on) gave 56 results for links, many beside a fault or a policer: 22 failed, 16 passed, 18 `unknown`, and no sound switch was alerted.
Five of the failures were of sound links, at switches that end no IP-in-IP: no rate is low enough for those. Now a `decap_limited` notice voids the result, and a link that loses over half of its loopbacks fails only if it has an alert.
