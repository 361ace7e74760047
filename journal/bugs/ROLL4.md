# ROLL4: An open alert of 0.2.0 pages again on upgrading, if Alertmanager's clock is behind

- **State:** open
- **Kind:** other
- **Test:** none yet
- **Found by:** an independent test on real processes

**Cause.** `Pages.last_of` takes a page without `alert_seq` for an alert's only if it began within a second of it.

**Left to try.** Allow a minute, if the alert before it is known and cannot be the page's.
