# OUT23: The audit's checks need over 37 GB at 12,000 switches

- **State:** fixed
- **Kind:** other
- **Test:** none. It shows only on the record of an audit at full size

**How it shows.** In `larkfield --seed 9970` the audit's process had grown to 37 GB in the check `outcomes_are_true`, and was stopped to save the runs beside it. That check alone takes 32 GB.

**Cause.** It held the wire's 45 million rows twice, as its own record and as a drill's, and gave each row its outcome as text.

**Fix.** Outcomes are kept as codes, and the audit's own record reads only the three columns of the wire that it needs. No check changed: old and new gave the same findings on one small record.
[At full size](../full-size-audit.md) the audit now peaks at 12.9 GB.
