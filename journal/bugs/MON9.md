# MON9: The test of the monitoring rules can fail on the stores' metrics

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_monitoring.py::test_a_fault_pages_within_10_s_and_shows_in_prometheus_and_in_sql`
- **Found by:** a whole test run on `391dc5e9`

**How it showed.** In the whole run, `hopsight_store_up` read 0 for a store just after the page. Run alone on an idle machine, the test failed three times of three. The one failure that was read lacked `hopsight_store_fsync_seconds`, and `ce5227de` fails alone in the same way.

**Cause.** The metrics were true, and the test asked too soon. A new ledger starts on two stores, and the cluster can be ready from then on.
In three starts whose guards were polled, the third store served 0.8 to 1.1 s after the second, and each first reported its disk's speed 5 s after it began to serve. On an idle machine the start and the page together take less than that.
The failure in the whole run was not reproduced. It fits the third store's later start, but a guard that takes over 0.5 s to answer reads the same.

**Fix.** After the page, the test waits until every api node serves every store's fsync time. All its assertions follow as before, and it used to be content with one store's.

**Cost.** None. The rules wait for one and five minutes, so they never fired for a start.
