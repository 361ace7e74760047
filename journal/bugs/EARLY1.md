# EARLY1: Copies that overtake their round's plan are dropped, and a loss can be put on the wrong link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/analyzer/test_waiting.py::test_copies_that_overtake_their_rounds_plan_are_joined_when_it_comes`

**How it showed.** In a simulation with no mirror delay, one member of each of a ToR's two bundles dropped everything, with the copies. A warning named one bundle, and the wire bore out none of its three probes.
It is likely the cause of the first row of [VAR1](VAR1.md). It has not been seen on real processes, where the lab's copies take at least some milliseconds. Real switches' take less.

**Cause.** A prober tells the owner of a round just before it sends that. The owner's own capture may read the first copies before the message has come, and drops them as unmatched. The copies that other analyzers pass on come later, and are joined.
Whole runs then lack the copies of some switches, and replies that were lost further on seem lost at the last switch that is left.

**Fix.** An analyzer keeps unmatched copies for 0.1 s, and offers them again whenever a plan comes. Copies overtake their plan even with a mirror delay of 5 ms or more: 1,666 did in 12 s of one such simulation.

**A wrong guess.** The fix was held back, since it changes the evidence of most simulations, and such changes had failed about 45 of them. This one failed two, and each showed a real fault.
One was [NEAR1](NEAR1.md). In the other an alert named a link, listed its switch as the first cause, and paged again when it widened to that switch. The rule against that had looked only for the link first and the switch second.
