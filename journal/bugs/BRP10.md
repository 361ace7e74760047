# BRP10: Beside an api node of 0.2.0, each new alert pages twice

- **State:** gone with its code
- **Kind:** other
- **Test:** none
- **Found by:** an independent attempt to break a fix

**How it showed.** Four alerts of four, while one api node was upgraded and the other was not.

**Cause.** Both read the peer before either has posted, and only the new one adds `alert_seq`.

**Why it stays.** Resolving either page would be a false all-clear, and waiting for the old node would delay every page. It ends with the last old api node. No fix was built.

**Gone.** Api nodes of 0.2.0 no longer run beside today's, and their pages are not adopted. The changelog says that pages which are open at the upgrade may repeat, or need closing by hand.
