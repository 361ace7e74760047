# N303: A machine that missed a change of topology starts a second cluster

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_two_topologies.py::test_all_nodes_agree_on_which_stand_aside`
- **Found by:** a tester of the core

**How it showed.** On real processes, twice: a prober and an analyzer came back with the old file. Of five faults of 0.1%, two or three were never
alerted, some were resolved while they lasted, a sound spine was paged, and nearly half of the readings were stale.

**Cause.** A node stood aside ([I5](I5.md)) only if no prober had its topology. With one, both groups worked, each was sent a part of the copies, and
each wrote alerts.

**Fix.** Every node ranks the topologies that it hears of: by whether they have a prober and a localizer, then by analyzers, probers and the file's
date. Those of any but the first stand aside, probers too. The tester's case now alerts all five in under 4 s, with no stale reading of 200. The old
code has no such ranking, and cannot run the test.

**Cost.** Each message carries the file's date, so all nodes must be upgraded together. If most analyzers have the old file, the old topology goes on,
and api nodes with the new one are blind until it reaches them.
