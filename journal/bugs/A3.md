# A3: Adding a traffic class one node at a time breaks the other nodes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cluster/test_mixed_settings.py::test_nodes_that_would_misread_each_other_ignore_each_other`

**How it showed.** Where probers had more classes, the localizer raised `ValueError` at their reports and kept starting afresh,
and an analyzer could index out of bounds. Where they had fewer, 1% loss in the new class was never alerted and read `healthy`.
Other mixes gave 0.2% as 24%, or named a link for a whole switch. All in the simulator.

**Cause.** `runtime.Node` compared only the topology's fingerprint, but messages also number the classes.

**Fix.** Nodes whose `probing.classes` or `probing.port` differ ignore each other. The bug was found twice, also as I4; one fix
and both tests were kept. (Commit 05bfd9d.)

**Cost.** After a change to either setting, all probers, analyzers and localizers must be restarted together.
