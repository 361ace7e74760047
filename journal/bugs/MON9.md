# MON9: The test of the monitoring rules can fail on the stores' metrics

- **State:** open
- **Kind:** other
- **Test:** `tests/notify/test_monitoring.py::test_a_fault_pages_within_10_s_and_shows_in_prometheus_and_in_sql`, by chance
- **Found by:** a whole test run on `391dc5e9`

**How it showed.** In the whole run, `hopsight_store_up` read 0 for a store just after the page. Run alone on an idle machine, the test failed three times of three. The one failure that was read lacked `hopsight_store_fsync_seconds`, and `ce5227de` fails alone in the same way.

**Cause.** Not traced. The test may ask before the stores' guards have reported.

**Fix.** None yet. The test is unchanged.
