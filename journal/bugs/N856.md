# N856: A restore resolves at Alertmanager an alert whose fault goes on

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_kept_pages.py`
- **Found by:** testers of the clients and of the operator's tools

**How it showed.** An alert that began after the backup was resolved at Alertmanager for 2 to 3 s, until it fired again (P35). Once a backup's warning of
congestion took the place of a later page for a second. With hopsight blind after the restore, the false all-clear would have lasted.

**Cause.** Whatever Alertmanager held and the ledger lacked was taken to be over.

**Fix.** For an hour after a known loss of writes, an api node leaves alone each alert at Alertmanager that is newer than what the ledger has of its switch.
That ends when the switch's alert fires again or is updated, or when the node has watched for 30 s, not counting while it is blind.
The new alert is posted together with the old one's end; it has other labels, and pages again ([N721](N721.md)).

**Cost.** If that fault has ended meanwhile, its all-clear comes up to 30 s later. A loss that no node knows of is not covered, nor are webhooks, which
are told that the ledger went back.
