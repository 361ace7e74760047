# LEDG1: After a restore of an etcd of one's own, a lasting fault gets an all-clear and no new alert

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/api/test_caches_after_a_restore.py`
- **Found by:** an independent test of the operator's tools

**How it showed.** A ToR was paged after a backup. The etcd was restored under running nodes, and two alerts from the outage were appended. The ToR's page was resolved, and it was never alerted again.

**Cause.** Each localizer keeps every switch's last event, and reads only what is new. It started afresh only if the feed was shorter, or the stores had noted a recovery. An etcd of one's own notes none, and the feed had grown back.
The order of the seals and the archiver's conditions went by the same key.

**Fix.** All three go by the recovery and the generation together (`rollback.Life`). A generation begins up to a second after such a restore, so both caches also read their last record again, and go if it is no longer the ledger's.

**Cost.** Each of those reads has two more keys.
