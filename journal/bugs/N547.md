# N547: An alert's evidence once did not show in SQL as network timeouts

- **State:** open
- **Kind:** other
- **Test:** none that is expected to fail: `tests/console/notify/test_monitoring.py::test_a_fault_pages_within_10_s_and_shows_in_prometheus_and_in_sql` failed so once, at 52b0775
- **Found by:** the test suite
- **Known issue:** Once, none of an alert's listed probes showed in `hopsight query` as a `network_timeout`.

**How it showed.** The page came in 0.9 s. For 30 s a query then found none of its probes with the outcome `network_timeout`, though the archive was
being written.

**Cause.** Not traced.
