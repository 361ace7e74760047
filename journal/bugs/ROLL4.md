# ROLL4: An open alert of 0.2.0 pages again on upgrading, if Alertmanager's clock is behind

- **State:** gone with its code
- **Kind:** other
- **Test:** none
- **Found by:** an independent test on real processes

**Cause.** `Pages.last_of` takes a page without `alert_seq` for an alert's only if it began within a second of it.

**Left to try.** Allow a minute, if the alert before it is known and cannot be the page's.

**Gone.** Api nodes of 0.2.0 no longer run beside today's, and their pages are not adopted. The changelog says that pages which are open at the upgrade may repeat, or need closing by hand.
