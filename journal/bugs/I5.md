# I5: An analyzer that returns with another topology file is worse than a dead one

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/topology/test_missed_change.py::test_a_machine_with_a_stale_topology_does_no_more_harm_than_if_it_had_stayed_down`

**How it showed.** In 3 of 3 real runs. 2 of 6 switches were unobserved, a 1% fault was not alerted in the 8 s watched, and 14% of
readings were stale.

**Cause.** The analyzer passed its health check, so it was sent copies, and dropped them. Its localizer took itself to be in
charge, and published blind views over the true ones.

**Fix.** Both stand aside while their topology is not the running cluster's. The analyzer fails its health check, and is *not
reporting* until it gets the file. (Commit 9b4ed0d.)
