# SAFE9: A notice is resolved at Alertmanager because its switch is out of sight

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_warnings.py::test_a_notice_that_is_gone_for_want_of_evidence_is_neither_resolved_nor_left_to_lapse`
- **Found by:** an independent test of the receivers

**How it showed.** A server's link was dead, and its ToR's mirror stopped. The `hosts_off` warning was resolved. By reading, a warning whose switch was not probed was not renewed either, and lapsed after an hour.

**Cause.** The lack of a notice counted as its end unless probes had stopped. But a localizer also drops a notice when it cannot tell.

**Fix.** `notify/notice_ends.py` asks for evidence. Both ends must be in sight, whatever alert or maintenance hides that. A port, link or switch that was said to carry nothing must carry probes again, or be named by another notice. A prober must report. Every held warning is renewed, also while hopsight is blind, and lasts a day.

**Cost.** A warning stays for as long as its host is excluded. After a restart of the api nodes, a rack's warning waits for all of its ports. None of a port or link is resolved while its localizer is still of 0.2.0.
