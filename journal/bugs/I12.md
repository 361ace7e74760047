# I12: `drill --out .` overwrites the user's own files

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/lab/drill/test_out_folder.py::test_the_users_own_topology_and_logs_are_left_alone`, `tests/lab/drill/test_out_folder.py::test_a_scenario_for_the_simulator_gets_one_line`

**How it showed.** It replaced `topology.json` and `scenario.yaml`, and deleted `logs/*.log`. A scenario that only the simulator
can run gave a traceback.

**Cause.** `runner.run_drill` took any folder for an earlier drill's.

**Fix.** A drill replaces only the files and logs of an earlier record, and refuses in one line to replace any others. (Commit
6e048ce.)
