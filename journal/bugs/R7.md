# R7: Replayed mirror copies can change an outcome

- **State:** fixed
- **Kind:** security
- **Test:** `tests/analyzer/test_replayed_replies.py::test_copies_that_come_again_later_leave_the_trace_as_it_was`, `tests/security/test_forgery.py::test_forged_and_replayed_copies_and_replies_change_no_outcome_and_no_alert`

**How it showed.** The older test of forgeries failed once the other fixes were in, and rightly: replayed copies turned one
`insufficient_evidence` into `network_timeout`. The bug itself was old.

**Cause.** In `join.py` each copy of a reply, new or not, set the time of that reply. That moved the measure of the mirrors'
losses, and could tip another probe's outcome.

**Fix.** A replayed copy does not make the reply seem new. The older test was left as it was. (Commits e334d25, cb460d8.)
