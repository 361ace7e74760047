# B-U1: A switch dies beside an acknowledged cable, and nobody is paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_growing_alerts.py::test_a_dead_switch_pages_within_10_s_though_one_of_its_cables_was_acknowledged`
- **Found by:** a trial as a new user

**How it showed.** One server's cable had an acknowledged alert. Its switch then died for 60 s. The pager got nothing, and the alert stayed acknowledged.

**Cause.** Only a rise from warning to critical called for a person again, or changed the labels at Alertmanager.

**Fix.** An update that grows has the next `page`, which is a label, and voids the acknowledgement. See [growing-alerts.md](../growing-alerts.md).
