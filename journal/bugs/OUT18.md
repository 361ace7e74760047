# OUT18: A store that returns without its disk cannot copy from the only other one that is up

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/ledger/store/test_early_second_failure.py::test_the_two_that_run_take_writes_in_time`

**How it shows.** In the audit's run `together`, `store-0` comes back empty after 12 s, and `store-1` is killed half a second later, for 5 s. Only one store's process is down at any time,
yet nothing is written until `store-1` is back, and outcomes come up to 12 s after their probes. The drill's own verdict fails for that. Nothing is lost.

**Cause.** A store without its disk may not vote before it has a copy, and it copies only from a quorum. One store alone cannot show that it has every confirmed write.

**What was tried.** The drills' check was taught to count this as an outage, as the audit's does. That was undone.

**Why it stays.** Call the empty store A, the killed one B, and the third C. Suppose instead that A had only been cut off from C, and had confirmed a write with B just before it lost its disk. C has not had that write yet when B dies.
If A has not heard from B since, A and C see exactly what they see here. Going on would lose that write, so they must wait. Five stores would go on.

**What it costs now.** Faults are [paged without the ledger](../without-the-ledger.md) in this case too. Outcomes, the feeds and `/alerts` still wait for the third store.

**A second reading** found no way round that either. A store that came back empty cannot know what it had confirmed, so the wait stays.
