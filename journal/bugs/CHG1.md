# CHG1: A change of topology restarts the probers, analyzers and localizers

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/topology/test_applying.py::test_a_change_to_one_host_restarts_no_prober`
- **Known issue:** A change of topology restarts every prober, analyzer and localizer, and nothing is watched for those seconds.

**Cause.** Switches, ports and NICs are numbered by their positions, so one host renumbers the rest.

**The fix** is designed in [held-topology.md](../held-topology.md#not-built-numbers-that-stay), and not built.
