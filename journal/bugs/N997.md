# N997: While copies come late, silent hosts are called off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_no_host_is_called_off_while_its_tors_copies_come_too_late_to_be_seen`
- **Found by:** a sweep of new seeds

**How it showed.** In `innocent:8200014` a pod's hosts were down, with their links up, while every mirror's copies took up to 1.5 s. Two ToRs had a `hosts_off` notice for up to three seconds.

**Cause.** Nearly all copies came after the look at their probes, so for some ports no egress copy was seen in 5 s. A lossy mirror voids that notice, but was known only by copies that go missing singly.

**Fix.** A mirror that misses over 90% of all its copies, and is not policed, voids it too. That seed no longer has the notice.
