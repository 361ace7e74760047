# W2: Congestion pages as loss if a full queue drops most of what meets it

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_queue_that_drops_everything_while_it_is_full_pages_nobody` for what is left; `tests/lab/sim/test_full_queues.py::test_a_queue_that_drops_most_of_a_run_is_not_taken_for_an_outage`, `tests/localizer/test_deep_queue.py`, `tests/lab/sim/test_full_queues.py::test_one_that_drops_all_of_it_is_listed_beside_outages`, `tests/lab/sim/test_sound_gear.py::test_a_queue_that_drops_everything_while_it_is_full_is_never_said_to_be_ruled_out`
- **Found by:** the simulator

**How it showed.** In the simulator, queues that dropped 75% paged 5 ToRs of 6.

**Cause.** A lead that looks like an outage gets only runs of two probes, which such a queue mostly takes whole.

**Fix.** An outage is proved only once a queue that drops 75% is ruled out, by the runs that it would have spoiled in part. Where runs are lost fast
enough, a queue that drops 90% must be ruled out too, on the last 10 s and not only on the trial's count. At 85% no ToR of 6 was paged.
At 92% the second part took it from 5 ToRs of 12 to 2 of 24. Six outages were alerted, or in one case missed, just as without it.

**Second fix.** That test saw only half of the runs that were spoiled in part: one that loses its end at a ToR may be a host's doing, and was left out. So a queue that dropped 92% had
hardly any odds against it. Those runs now count, less what the hosts' own losses would make of them, and the odds must be those that any rival needs. Queues that drop 92% and 95% paged
3 ToRs of 18 before, and none now; the test's two new cases failed without it.

**Cost.** Six frequent outages were paged after 1.8 to 3.8 s, and not 1.2 to 2.2 s.

**What is left.** The runs that tell the two apart grow rarer as the share nears one, and a queue that drops everything leaves the very
copies that an outage does. `tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times. Longer runs would not help: worked out, they tell no more for each probe that is sent.
So no fix is possible for such a queue: not to page it is not to page outages, which are due. The page's `ruled_out` now says that it is not ruled out (`tests/localizer/test_ruled_out.py`).

**Attempt that failed.** To rule out a queue that drops 98% before any outage is paged, however slowly runs are lost, and counting each run of an outage by itself. Such queues then paged in none of three runs, where one had before.
But an outage of 0.1%, which is due in 10 s and had been paged after 3.4 to 6.2 s, had no alert after 11 s in three runs of three; and one of 0.5% took up to 9.7 s, not 6. It was undone.

**Attacked.** Queues that drop 80% paged neither a ToR nor a leaf, and outages of 0.2 and 1 ms were alerted within 4 s. An outage beside such a queue was not ([N116](N116.md)).

**Last fix.** The page lists both causes, and no longer says that congestion was ruled out: see [two-causes.md](../two-causes.md).

**Closed by a weaker statement.** The page stays, since both its causes drop packets at that switch. But above a loss of 20% it still said that congestion was ruled out, in three runs of three.
No page for whole runs that are lost after their copies says so now, at any rate.
On one of two new seeds a queue that drops 92% was paged too, with both causes.

**It has an expected failure again.** The page is true, but P18 says that congestion is never critical, so the bug is only partly fixed. It came on each of seeds 1 to 4.
