# REST11: A backup made with a full disk stops probing for good in an etcd of one's own

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_full_disk_note.py`
- **Found by:** an independent test of the operator's tools, by reading

**How it showed.** In a test, a ledger that held the stores' note of a full disk refused every batch in an etcd of the operator's own.

**Cause.** Only a store's guard clears that note, and such an etcd has none.

**Fix.** The note counts only with hopsight's own stores.

**Cost.** None.
