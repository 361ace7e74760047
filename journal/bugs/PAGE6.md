# PAGE6: An alert that came and went during a long absence of Alertmanager is not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_long_absence.py`
- **Found by:** the fix of [PAGE1](PAGE1.md), which left it

**Cause.** Only alerts in the api node's memory could be owed. That lacks those which ended an hour or 1,000 events ago, and all but a switch's last eleven. A node that started also gave up any that was a day old.

**Fix.** After each post, a node reads back up to 20 switches that have events between what the ledger says was paged and what it has in memory (`notify/recall.py`).
It never records a page as sent past such a gap. The ledger also notes which switches were found to be owed a page, and for those no age counts.

The limit of a day stays for alerts that no node saw to be owed. Otherwise an upgrade after weeks back on 0.2.0 would page them all again ([BRP6](BRP6.md)).
It counts from the newest event, or this node's clock if that is earlier, so one wrong clock drops nothing.

**Cost.** One more read of the ledger in each step, after the post.
