# I6: One shut bundle of parallel links leaves nearly every switch `partial`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_ordinary_fabrics.py::test_once_a_bundle_is_known_to_be_shut_every_switch_is_healthy_again`, `tests/lab/sim/test_ordinary_fabrics.py::test_a_dead_link_beside_a_wide_bundle_is_not_taken_for_a_shut_one`

**How it showed.** It lasted to the end of the run, in 5 of 5 runs. A switch that was off did the same.

**Cause.** `graph.build_graph` had a port for each member, but all evidence went to the first. The others seemed to pass, so
loopbacks kept taking them, and dying.

**Fix.** Parallel links are one port of the graph. (Commit e6c8a6e.)
