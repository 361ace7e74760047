# SAFE1: `drain-check` calls the only ToR of silent servers safe

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_a_silent_server_is_protected_unless_its_port_is_seen_to_be_down`

**How it showed.** An independent test of the commands, on real processes, found it. With a firewall on the probed port, or in a CPU surge, the ToR of 20 live servers was "on no path that is in use", and was reserved.

**Cause.** Every notice of silence made a port `down`, and a drain was not held to touch what is down.

**Fix.** A port is out only if its ToR is seen to send it nothing (`hosts_off`). Any other silent server is protected, and its ports are no path.

**Cost.** A rack that is really off, under a ToR without egress copies, is `unsafe` to drain.
