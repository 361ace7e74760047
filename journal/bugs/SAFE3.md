# SAFE3: `drain-check` calls an excluded server's last port safe

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_a_port_that_has_not_lately_answered_is_no_path`

**How it showed.** An independent test of the commands, on real processes, found it. A server's other NIC was dead. Once the server was excluded from probing, its last ToR was safe to drain.

**Cause.** The port's notice ended with its probes, and a port without a notice counted.

**Fix.** A port counts only if its NIC answered a probe that was sent after the question.

**Cost.** The ToRs of an excluded server with several ports are `unknown` to drain.
