# C20: `hopsight up` ends when its cursor is refused, as after a restore

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/test_terminal.py::test_up_goes_on_when_the_ledger_has_gone_back`

**How it showed.** Shown with a made-up cursor. By reading, all the nodes that it had started ended with it.

**Cause.** `sandbox.narrate` did not catch `Refused`.

**Fix.** It catches that, and goes on. (Commit 36d93d8.)
