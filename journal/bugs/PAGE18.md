# PAGE18: A warning gets an all-clear when the page that follows it is held back

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_last_known.py::test_a_warning_stands_until_the_page_that_replaces_it_goes_out`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A ToR with a warning was switched off. Its ticket was resolved, and Alertmanager held nothing for the open alert.

**Cause.** A page of another severity counted as replaced as soon as the alert changed.

**Fix.** It stands until the page that replaces it is at the peer, or the alert ends.
