# N515: An analyzer that reaches the probers and the ledger, but no other analyzer, keeps its share of the copies

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/cluster/test_split.py::test_exactly_one_group_goes_on`, `tests/cluster/test_split.py::test_a_prober_that_reaches_both_groups_passes_over_the_analyzer_that_stands_aside`
- **Found by:** a tester of the core

**How it showed.** On real processes, with one analyzer's machine cut off from the other analyzers' only, sound switches stopped reading healthy and
faults went without their page.

**Cause.** A group stood aside only if the other group's view named none of its nodes, and here both named the probers.

**Fix.** Only the analyzers must differ. A node that stands aside says so in its heartbeats, so that a prober that still reaches it gives it no
batches. On real processes all 15 switches then read healthy, and every fault was paged. What is left is [N517](N517.md).
