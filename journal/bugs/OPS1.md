# OPS1: One archived event stops a webhook for every switch

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_refused_switch.py::test_a_refused_event_that_the_archive_cannot_give_delays_no_other_switchs`
- **Found by:** an independent test of the archive

**How it showed.** An event that the receiver had crashed on moved to the archive. With the archive away, or that file lost, no new page was sent.

**Cause.** It was read before each new event of its switch, and the error ended the whole step.

**Fix.** An event that cannot be read loses only its own turn. One whose file is lost is dropped, and the receiver is told.
