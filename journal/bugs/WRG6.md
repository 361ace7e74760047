# WRG6: A host that is switched off while it is stalled is called silent

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_busy_hosts_at_a_failover.py::test_a_host_that_is_switched_off_while_it_is_stalled_is_called_off_and_never_silent`

**How it showed.** In a simulation of busy hosts for [OUT21](OUT21.md), by the audit's checks: `hosts_silent` for a second, and then `hosts_off`.

**Cause.** The stall and the time since it went off added up to a long silence. That probes still left the ToR for it was shown by a copy up to 5 s old, from the stall.

**Fix.** That copy must be of a probe that was sent after any stall would have ended.
