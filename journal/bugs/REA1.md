# REA1: With a server on one border, a border's page has no servers and no team

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_a_server_on_one_border_leaves_every_rack_behind_the_borders`

**How it showed.** An independent attempt to break the fix of CLI3 found it, on real processes. That fix had made it.

**Cause.** A switch with a server counts as a rack, so the wiring had two possible tops. The fix took the spines, which put the borders below them.

**Fix.** Where the probers' switches may be the top, they count as that.
