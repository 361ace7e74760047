# R14: Every alert gives the same sentence for what was ruled out

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_ruled_out.py::test_hosts_are_ruled_out_but_not_policers_if_no_loopback_was_lost`, `tests/localizer/test_ruled_out.py::test_the_far_end_of_a_bad_link_is_not_ruled_out`

**How it showed.** A test of the web page did not find "Busy or silent hosts" (C25). It was first taken for a wrong test, but it
was right.

**Cause.** `ruled_out` was fixed text. It named policers where none had been weighed, and the far end of a bad link, which is no
rival.

**Fix.** An alert lists the causes that the check ruled out, each with its reason. No test checks the words for policers,
congestion or loopbacks. (Commit 4f52b37.)
