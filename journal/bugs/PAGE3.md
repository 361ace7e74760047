# PAGE3: `probing pause` pages a critical `HopsightBlind` through Prometheus

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_distinct_pages.py::test_a_pause_leaves_no_cell_unwatched_for_the_rule_that_pages_as_blind`
- **Found by:** an independent test of the shipped rules

**How it showed.** 30 s into a pause, the rule for unwatched cells paged the on-call engineer.

**Cause.** `hopsight_blind` was 0 in a pause, but `hopsight_unwatched_cells` counted every cell. The rule takes that pair for partial blindness.

**Fix.** A pause counts no cell as unwatched, unless the node is stale too. So the rules of 0.2.0 need no change.
