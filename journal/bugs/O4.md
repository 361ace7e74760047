# O4: A bad link pages a second time, from its other end, when the leading analyzer dies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_explained_alert.py::test_a_localizer_that_takes_over_does_not_page_a_link_from_its_other_end`

**How it showed.** On real processes, for 4 of 6 links.

**Cause.** The standby had proved the other end, and wrote that without looking for an open alert for the same link.

**Fix.** That of [I7](I7.md). On real processes, with 12 lossy links and the leading analyzer killed four times, each link was then alerted once and nothing falsely.
