# ROLL2: A restart of an api node pages a link that was mended in maintenance

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** an independent test on real processes

**How it showed.** One node restarted after the maintenance had ended, and before the alert resolved. It paged 2 s later.

**Cause,** by reading. `Holds` is only in one process's memory. No fix was tried.
