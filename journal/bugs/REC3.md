# REC3: A drain is safe over a lossy uplink of a ToR in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_maintenance_does_not_hide_that_a_tor_is_out_of_sight_or_loses`

**How it showed.** An independent test of the commands, on real processes, found it. The rack's only other uplink dropped 30%.

**Cause.** Loss was known only from open alerts, and maintenance bars those.

**Fix.** The uplinks of a switch are no path while it loses probes and its alert is held back.

**Cost.** The same holds if the drain is of the very link that loses.
