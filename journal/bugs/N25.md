# N25: A switch's loss is put on one link if its other neighbour on that side has no mirror

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/days/test_days.py::test_a_random_scenario_keeps_the_promises[fault-long-over]`

**How it showed.** A spine eats 5% of what comes from its two borders. The alert came in time, and named the link to border-0.

**Cause.** border-1 has no mirror, so what is lost by way of it was last copied by nobody and may not count against the spine.

**Fix.** When a link is proved and all the others on its side lead to switches that send no copies, loopbacks are sent over those, and over their far ends' other links.
If each loses about as much as the proved link, and more than its far end does elsewhere, the alert names the switch (`neighbours.odds_of_hidden_links`). The proof and the
probes listed are still the mirrored link's. The test failed without the fix.

**Cost.** Half as many marked probes again for such a trial, and its alert waits up to half a second for them.
