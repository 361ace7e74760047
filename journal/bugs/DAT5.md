# DAT5: The defaults lose old alerts, known outcomes and a pause

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_whole_backups.py`, `tests/ledger/test_quota.py`, `tests/ledger/test_controls.py`, `tests/base/test_archive_settings.py`, `tests/ledger/test_long_histories.py`

**How it showed.** A comparison of the documents with the promises found four things.

| what | cause | fix |
| --- | --- | --- |
| A backup lacked the alerts and acknowledgements that had been archived | it is a snapshot of the ledger, which they had left | [the ledger keeps a compressed copy](../whole-backups.md) |
| After 18 minutes without the archive, known outcomes were saved as `insufficient_evidence` | seals were cut down to keep the rate of probing | [seals stay whole, and probers send less](../age.md#fewer-probes-in-place-of-brief-seals) |
| Some configurations never archived | the default folder is each machine's own; a URL was first read when it was needed; a bucket too had to be seen by two api nodes | the first two are refused, and one node adopts a bucket |
| A restore ended a later pause or exclusion, and took back the topology, with no word | only the ledger held them | [nodes make lost changes again](../rules-outlast-a-restore.md), and the command says what comes back |

**Cost.** Without the archive, probing stops after about four hours instead of nine, and slight loss is paged late meanwhile. The stores grow by the size of the archive's `alerts/`.
After a restore probing starts up to 3 s later.

**Unchanged.** A folder is still adopted only once two api nodes have run, if two are configured: one node cannot tell a shared folder from its own disk. Until then outcomes wait in the ledger, and `status` says why.
