# KEEP5: Two steps are compiled on duty

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/cli/test_warm_up.py::test_a_run_with_faults_a_shut_link_and_congestion_compiles_nothing_more`
- **Found by:** a reading of the code

**How it showed.** `port_towards` takes 0.15 s to compile, at a localizer's first doubtful loss under bonded ToRs. `port_of` takes 0.17 s, at an api node's first pcapng.

**Cause.** Python calls both, and steps are not kept on disk. The test looked only at loops that are.

**Fix.** The localizer's warm-up calls the first, and the pcapng takes its port from a cached loop. The test looks at steps too.
