# OUT1: An alert for a link or its switch is put aside by the link alone

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_drains.py::test_an_alert_for_a_link_or_its_whole_switch_is_not_put_aside_by_that_link_alone`

**How it showed.** An alert said that the fault was on one link, or in the leaf itself. With that link shut it read `mitigated`: "no traffic crosses the fault". The link's maintenance also kept it from Alertmanager.

**Cause.** Only the alert's parts were looked at, and not the causes that it lists.

**Fix.** Such a switch counts among the faulty places (`switches_in_place_of_links`).
