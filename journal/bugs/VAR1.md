# VAR1: What varying the earlier fixes found

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_weaker_statements.py::test_the_page_for_a_pods_only_leaf_lists_its_uplinks`, `tests/localizer/test_ruled_out.py`, `tests/localizer/alerts/test_growth.py`
- **Found by:** [varying the scenarios of earlier fixes](../varied-fixes.md)

| what happens | what is said |
| --- | --- |
| one member of each of a ToR's two bundles drops everything, with the copies | an update listed replies that the other bundle had lost, as probes lost on the first. Several copies of each were missing |
| the same, and an analyzer is paused | the alert paged again for its scope, though nothing had grown |
| a member corrupts 10%, and a prober is paused | it was paged as loss, and 5 s later again as corruption |
| by reading: a shallow queue is always full, and drops a few percent of all packets | a page for loss, with congestion ruled out |
| by reading: all the uplinks of a pod's only leaf drop everything | the leaf is `down`, and its uplinks are not listed |

| row | cause | now |
| --- | --- | --- |
| 1 | copies that overtook their round's plan were dropped, so whole runs lacked one pod's copies. It showed in 2 runs of 8 | open, as [EARLY1](EARLY1.md) |
| 2 | it did not show in 4 runs. [SIX2](SIX2.md) was the same page, from the gap that a failed analyzer leaves | SIX2's fix may cover it |
| 3 | it did not show in 4 runs, but in those the bundle's rate swung between 2.4% and 9.5%, and twice the loss counts as a new fault | on a bundle it must also grow by the number of members |
| 4 | the packets are those of a fault | the page stands, and says that such a queue would look the same |
| 5 | the same. Without egress copies a sound leaf was paged | a dead switch with no twin lists its uplinks as a second cause |
