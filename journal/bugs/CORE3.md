# CORE3: A ToR without egress copies that drops nearly everything is not paged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_tor_that_lets_a_stray_probe_through_is_paged_on_every_seed` for what is left; `tests/lab/sim/test_nearly_dead.py`, `tests/lab/sim/test_stopped_tors.py::test_a_tor_that_lets_one_packet_in_ten_thousand_through_is_paged`

**How it showed.** In `production:9100009` a ToR with ERSPAN I and no egress copies drops 99% as packets leave. It is paged neither before nor after [the changes for scarce probes](../scarce-probes.md).

**Cause.** It is taken for a policer above silent hosts.

It needed none of that day's other trouble. On 18 switches, 95% was paged in 0.7 s and 100% in 8.8 s, but 99% and 99.8% never.
Runs that were lost whole were set aside as a shut link's or a policer's, so the rate read a fifth of the truth. At that rate no random fault takes 23 probes of 24, and the policer won by the very runs that refute it.

**Fix.** `evidence/nearly_dead.py` counts what no policer does: it spares a probe amid a long run, or the ToR copies a reply and drops it. Where a ToR loses nine loopbacks in ten and does that, no policer and no shut link is a rival.
Two counts were wrong as well. A run with one reply counted as a whole run that was answered, but as 1/24 of one that died. And such a reply counted as the rack's answering again.

| lost, both ways | paged after, s | with sprayed runs and policed hosts |
| --- | --- | --- |
| 97%, 99%, 99.8% | 0.6, 0.6, 0.8 | 0.8, 0.6, 0.5 |
| 99.95% | 0.6 | 1.2; not in 10 s by the loopbacks alone |
| 99.99% | 7.1, as a ToR from which nothing leaves | 7.6; on other draws not in 10 s |

One run each.

**At 99.99%** such a ToR is found because its loopbacks and its replies stopped together. One stray loopback that got through moved the first of those times, and one stray reply moved the second.
A lone reply to a follow-up probe now counts only if it was seen to leave the ToR.

**A fix that was undone.** To date a link's trouble from its start, across stray loopbacks, once it had been blocked for 3 s in all. With both changes, seeds 1 to 12 were paged after 3.3 to 9.2 s. But so was a sound ToR: see [RIP7](RIP7.md).

**Left.** A stray loopback can still keep such a ToR from being paged.

**Its expected failure is gone, but the bug is not closed.** The case `[a stray loopback]` passes since the draws moved; nothing is known to have mended it.

**It has an expected failure again.** Three runs of ten had no page in 10 s, so the test tries up to 30 seeds. The cause of those three was not traced. One of six at 99.985% failed too, and none of twelve at 99.97% or 99.98%.
