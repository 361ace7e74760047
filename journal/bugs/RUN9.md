# RUN9: `hopsight compile` leaves out three loops, which a node then compiles on duty

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/cli/test_warm_up.py::test_a_run_with_faults_a_shut_link_and_congestion_compiles_nothing_more`

**How it showed.** An independent test of the operator's tools. With several cells, the analyzers stopped to compile at the first fault.

**Cause.** The warm-up did not reach them, and its test knew only the loops that one scenario needs.

**Fix.** They are warmed up. The test now also requires every cached loop that its module's plain Python calls by name; that found the third, in `wire/shared_rings.py`.
