# REC3: A drain is safe over a lossy uplink of a ToR in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_nor_does_maintenance_hide_that_or_its_loss`

**How it showed.** An independent test of the commands, on real processes, found it. The rack's only other uplink dropped 30%.

**Cause.** Loss was known only from open alerts, and maintenance bars those.

**Fix.** The uplinks of a switch are no path while it loses probes and its alert is held back.

**Cost.** The same holds if the drain is of the very link that loses.
