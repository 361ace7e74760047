# N949: A switch that is off is paged while the mirrors are dark

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_dead_or_shut.py::test_a_top_switch_that_is_off_is_not_paged_for_what_hosts_lose_unseen`
- **Found by:** a sweep of new seeds

**How it showed.** In `innocent:7800022` a top switch was switched off. A second later every mirror began to lag by 3 to 9 s, and that switch was paged as down.

**Cause.** A link on which loopbacks die is dead if routed probes die there too. Probes for hosts that were off now left no copy at all, so they seemed to die on the prober's one troubled link: over 300 runs in a review, against 30 before.

**Fix.** Each such run carries the chance that it went on to its host by a working link, past mirrors that missed it. While most did, the link's odds cannot rise. They can still fall, and are not lowered for it, so a dead link does not turn shut in the dark.

That was not enough on other draws: the mirrors' shares rose 0.3 s after the first such runs, by when the link read as dead. So a link that has been dead for under a second is then taken back.
