# OUT23: The audit's checks need over 37 GB at 12,000 switches

- **State:** open
- **Kind:** other
- **Test:** none. It shows only on the record of an audit at full size

**How it shows.** In `larkfield --seed 9970` the audit's process had grown to 37 GB in the check `outcomes_are_true`, and was stopped to save the runs beside it. That check alone takes 32 GB.

**Likely cause.** It holds the wire's 45 million rows twice, as its own record and as a drill's, and gives each row its outcome as text. This was read, not measured.
