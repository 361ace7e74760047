# C12: The commands do not say which switch a notice is about

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_terminal.py::test_a_notice_names_its_switch`

**How it showed.** `hopsight alerts`, `--follow` and `up` printed such lines as "probes vanish between it and its hosts".

**Cause.** `display.show_notice` left the switch out.

**Fix.** It is printed. The bug was found twice, also as I9; one fix and both tests were kept. (Commit 396bdbd.)
