# WIRE8: While a racked prober is down, its pod is not watched

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_a_racked_probers_pod_is_watched_while_that_prober_is_down`

**How it showed.** In the sweep `racked-probers:62000007`, a leaf died in the pod of a paused prober, and no probe met it. docs/topology.md says so, but one failed node is to excuse no deadline.

**Cause.** A prober tests only the switches at and below its own, and another prober's leaves count as above.

**Fix.** None tried.

A copy's hop is taken from its switch's level, which is counted from all the probers. So another prober's probes into that pod would need levels of their own, in the analyzers and in each decider.
