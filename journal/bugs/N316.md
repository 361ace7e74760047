# N316: While probing is stopped, the `blind` notice blames the mirrors

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_blindness_is_not_put_on_the_mirrors_while_no_probe_is_sent`
- **Found by:** a tester of the operator's tools

**How it showed.** With the ledger or a disk full, 4 times of 4, it said that no mirror copy arrives and that probing had slowed to the census. The
runbook then leads to the mirror sessions.

**Cause.** It did not ask whether anything was being sent.

**Fix.** It now says that no prober is sending, and that `status` says why. The test fails without the fix.
