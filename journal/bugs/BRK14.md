# BRK14: One alerted server's port makes every drain above its rack `unknown`

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_beneath_an_alert.py::test_the_rest_is_healthy_if_nothing_else_is_wrong`

**How it showed.** An independent attempt to break [ASK1](ASK1.md)'s fix, on real processes. A spine, a border and a leaf could not be reserved.

**Cause.** Since that fix a drain goes by the reason beneath an alert. Any proved fault made that reason `loss_not_located`, also one on a host's port, which the drain already counts as faulty.

**Fix.** As for a chip or a shut link, the reason is then that of the rest of the switch, by the usual check before `healthy`. The same file holds ASK1's lossy uplink to that, at 2% and 0.5%.
