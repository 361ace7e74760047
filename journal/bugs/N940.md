# N940: A node that wakes from a pause leaves the old topology, though the probers still run it

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/topology/test_leaving.py::test_a_node_stays_with_a_prober_that_only_seemed_gone`
- **Found by:** a tester acting as an operator, on real processes

**How it showed.** The analyzers' machines had a new topology file and the probers' had not. Each analyzer's machine was paused for 4 s, one at a time, and each
localizer changed over as it woke. After the third, hopsight was blind until the rollout ended, and 2% loss on a ToR got no alert (2 runs of 2).

**Cause.** A node left as soon as no prober was live, and after its own pause nobody is. There is no way back.

**Fix.** A prober is gone at once if it hangs up, as it does when it changes over, or is heard on another topology. One that only falls silent is awaited
for 10 s, in which the node must run and not be cut off from the ledger. So a cut, and a short pause of the last prober, are covered too.

**Cost.** None in an ordinary change. If a prober's machine dies without a word just then, the change takes up to 10 s longer. Probers that are all
silent for longer than that are still taken for dead.
