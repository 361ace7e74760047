# ROLL1: After an upgrade and a restart of Alertmanager, an earlier page of 0.2.0 gets no all-clear

- **State:** gone with its code
- **Kind:** wrong answer
- **Test:** none
- **Found by:** an independent test on real processes

**How it showed.** An alert grew under 0.2.0. The pager got `resolved` for its second page only.

**Cause,** by reading. Only an alert's last page is adopted, so the others are resolved with `alert_seq`, which they lack.

**An attempt that failed.** With the earlier pages adopted too, a new test still failed. It is not known whether the fix or the test was at fault.

**Gone.** Api nodes of 0.2.0 no longer run beside today's, and their pages are not adopted. The changelog says that pages which are open at the upgrade may repeat, or need closing by hand.
