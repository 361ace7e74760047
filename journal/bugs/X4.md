# X4: Beside a dead or very lossy switch, its sound neighbours are paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py`, `tests/localizer/test_policed_echoes.py`

**How it showed.** In five ways. Each was rebuilt, and the localizer's evidence was read against the lab's record.

1. A ToR was paged for its link to a leaf that lost 40% on its way down (simulated, 1,200 switches).
2. A leaf was paged for a dead ToR's losses, which older losses at its other ToRs made seem spread over its links (`production:700005`).
3. A leaf was paged for the replies that a dead spine took (`production:700005`).
4. A leaf above ToRs that police IP-in-IP was paged after a spine died, citing no probe that it had dropped (real processes, 1,200 switches).
5. With those mended, two more leaves above such ToRs were paged in one run on real processes. One was given the loopbacks that
   the policers cut before their limits were known. The other was given lone probes from runs that a policer had cut, whose last two copies were missing.

`production:700020` named no sound switch when it was run again, before any change.

**Cause.** In the first three the comparison of explanations erred, and the controls counted *events*. The analyzers thin a loud fault's
losses to four rows for each look, so its events do not grow with its rate, and it seems to lie on a few links. In the fourth, one dead
link anywhere on a switch turned off every guard against policers, for all of its losses.

**Fix.** A switch must also lose probes that its loudest neighbour cannot account for (`inference/neighbours.py`). The neighbour's
loss is measured in probes, in the same direction, on those that never came near the accused, and before any proof of its own.
Replies whose next hop no copy showed are not the switch's while one of its links that way may be dead. The guards against
policers are off only for losses that lie on dead links. Loopbacks that a policer could have had do not count while the same switches
cut loopbacks that are bound elsewhere. And the analyzers put a probe in the end of a cut run with the rest of that end.

**On real processes.** `drills/beside-loud.yaml` has the three settings together, at 1,200 switches. In five seeds no neighbour of a lossy leaf, a dead spine
or a policed ToR was named, and all 30 loud faults were alerted in time. One seed paged a spine that had been switched off: that is [L19](L19.md). The drill's quiet
fault above policed ToRs was never alerted; nor was it before these fixes. With the new controls turned off, four `production` seeds had the same 42 of 52 faults in time.

**Cost.** An outage that only loopbacks show, on a leaf's way up, waits while the ToRs below it are cutting loopbacks.

**Attacked.** A ToR's 0.3% below a leaf that lost 40% was alerted in 0.6 s, but as its other link's. A leaf's 0.3% on its way up beside a dead spine was never alerted, with these guards or without ([N26](N26.md)).
