# PAGE22: `HopsightPaused` lapses while the ledger is away

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_last_known.py::test_the_warning_for_a_pause_does_not_lapse_in_an_outage`
- **Found by:** reading the code, in an independent test of failing nodes

**How it showed.** The warning lives for a minute, so it ended a minute into an outage while the pause stood. So did `HopsightLostWrites`.

**Cause.** Only a step that had the ledger renewed them.

**Fix.** A node without the ledger renews them once they are half spent, which shows that no other node is doing so.
