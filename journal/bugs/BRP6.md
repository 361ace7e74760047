# BRP6: A new api node that returns pages again what a node of 0.2.0 had paged and cleared

- **State:** gone with its code
- **Kind:** wrong answer
- **Test:** none
- **Found by:** an independent attempt to break a fix

**How it showed.** An alert came and went while only an old api node ran. The new one returned, and sent it as "Sent late, and over since". By reading, going back and upgrading again repeats up to a day of them.

**Cause.** A node of 0.2.0 does not record what it has paged: see [distinct-pages.md](../distinct-pages.md).

**Why it stays.** Alertmanager keeps no trace of a resolved alert that a node could read. An unbroken heartbeat is no proof, since it outlasts a minute's gap. A repeat was judged better than a lost page. No fix was built.

**Gone.** Api nodes of 0.2.0 no longer run beside today's, and their pages are not adopted. The changelog says that pages which are open at the upgrade may repeat, or need closing by hand.
