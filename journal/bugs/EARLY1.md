# EARLY1: Copies that overtake their round's plan are dropped, and a loss can be put on the wrong link

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/analyzer/test_waiting.py::test_copies_that_overtake_their_rounds_plan_are_joined_when_it_comes`

**How it showed.** In a simulation with no mirror delay, one member of each of a ToR's two bundles dropped everything, with the copies. A warning named one bundle, and the wire bore out none of its three probes.
It is likely the cause of the first row of [VAR1](VAR1.md). It has not been seen on real processes, where the lab's copies take at least some milliseconds. Real switches' take less.

**Cause.** A prober tells the owner of a round just before it sends that. The owner's own capture may read the first copies before the message has come, and drops them as unmatched. The copies that other analyzers pass on come later, and are joined.
Whole runs then lack the copies of some switches, and replies that were lost further on seem lost at the last switch that is left.

**Fix.** [The patch](../patches/early-copies.patch) keeps unmatched copies for 0.1 s, and offers them again whenever a plan comes. With it the test passes, and that simulation has no false warning.

**Why it stays.** The patch changes the evidence of every simulation that has no mirror delay, which most of the tests are. Such a change has failed about 45 of them by chance before, and those were not run and mended.
