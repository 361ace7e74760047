# BRP11: With two clustered Alertmanagers, a late page comes twice

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/notify/test_distinct_pages.py::test_a_late_page_outlasts_the_turn_of_a_clusters_second_peer`
- **Found by:** an independent attempt to break the fix of [PAGE1](PAGE1.md)

**Cause.** The page was resolved after 15 s, just as the second peer's turn came. That peer then found no firing alert in their shared log, and sent its own.

**Fix.** A late page stays for 15 s for each configured peer. A cluster with a longer `--cluster.peer-timeout` than the default can still repeat it.
