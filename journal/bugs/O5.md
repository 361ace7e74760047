# O5: One stuttering node makes alerts late

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stutters.py::test_the_racks_of_a_prober_that_stutters_are_alerted_in_time`; what is left: `tests/lab/sim/test_stutters.py::test_tors_whose_copies_a_stuttering_analyzer_has_no_room_for_are_alerted_in_time`, `tests/lab/sim/test_stutters.py::test_tors_with_gaps_in_their_copies_are_alerted_in_time_on_other_seeds`
- **Known issue:** While an analyzer's `copies_overflowed` grows, 0.1% loss can take over 10 s to page; give it more CPU, or raise `net.core.rmem_max`. One that keeps being paused stands aside, but only if half of the analyzers are left.

**How it showed.** On real processes, 4 of 15 ToRs that lost 0.1% of their replies were late: two beside an analyzer that was paused for
0.8 s of each second, and two beside a prober that was paused for 1.5 s of every 2.5 s.

**Cause, for a prober.** Its racks changed hands at each pause, and for 1.3 s after that a rack gets a tenth of its follow-up. In the
simulator none of 12 such faults was ever alerted.

**Fix.** A prober whose pauses add up to 0.95 s tells the others so, and leaves its racks to them until it has run for 5 s without one
(`prober/rests.py`). If all would rest, or the others have failed, it carries on. All 12 now page within 6.4 s. On real processes, the three faults
beside that prober then paged within 6 s, in one run.

**Cost.** A new message between probers, which older ones do not know. After any pause of a second, the others carry a prober's share for 5 s more.
Of 50 random runs of pauses, the same one passes `nic_cap` with and without this ([A7](A7.md)); it is now that bug's test, since the old case holds.

**Cause, for an analyzer: open.** Its capture's socket overflowed in each pause, since `net.core.rmem_max` was 4 MB and it asks for
256 MB. So the switches that mirror to it lost most of their copies. The simulator's sockets do not overflow, and there a stuttering
analyzer made no alert late. `test_tors_whose_copies_a_stuttering_analyzer_has_no_room_for_are_alerted_in_time` takes the copies away
instead. Such an analyzer could stop answering its health check, so that its copies go to the others. That was not tried: it must never
leave no analyzer, and only real processes can test it.

**Second fix, in the localizer.** In that test the probes of the gaps counted as spared, so 0.1% read as half of that or less; and a proof that came during a gap was thrown away.
A mirror that has been dark and has copied again within 3 s now counts as having gaps. Their probes count a sixteenth, and a fault that the switch's own copies have shown may be named
during one (`tests/localizer/test_mirror_gaps.py`). In two new seeds of the test's case, 3 of 6 faults paged in time and one late, against none at all. The test's own seed then passed, but not all others: a
fifth of the probes show about four losses a second, and the rate still reads a third too low. See also [N463](N463.md).

**Third fix, on real processes.** Such an analyzer now stands aside (`analyzer/stutter.py`): see [slow-analyzers.md](../slow-analyzers.md#standing-aside).
What is left is a capture that overflows with no other to take its copies.

**The test's own seed fails again.** It passed at `ebbdb235`. Since then the draws have moved, and `tor-0-2` gets a warning at 7.2 s and no page: by 13 s it has lost
13 of the 24,000 probes between its gaps. The same miss occurs at `ebbdb235` on neighbouring seeds. Eight seeds are too few to say whether it has become more common.

| seeds 2 to 9, with three faults each | paged in time | late | only a warning |
| --- | --- | --- | --- |
| `ebbdb235` | 22 | 0 | 2 (seeds 2 and 4) |
| now | 21 | 1 (seed 5) | 2 (seeds 3 and 8) |

**Attempt that failed.** We doubled the probes that are ordered for a warned switch whose mirror has gaps. The test's seed then paged, but by luck: about 3,000 probes
a second were counted either way. The limit is probably `nic_cap`, since the rack has ten hosts. It was not kept.

A store leader that stutters is [O8](O8.md).
