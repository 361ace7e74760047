# S15: A backup of a damaged store exits 0

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_backup_is_not_made_of_a_damaged_store`, `::test_no_backup_is_made_and_the_last_is_kept_if_no_store_is_sound`

**How it showed.** One bit was flipped in the first store's database. `backup-ledger` succeeded, and after a restore the alerts could not be
read.

**Cause.** It took the first store that answered. A snapshot's checksum is made as it is sent, so it covers the damage too.

**Fix.** The stores are compared before and after the download, and only one that is found sound is copied. Then every record with a
checksum is checked in the file itself (`store/database.py`). Otherwise the command exits 1, and the older file stays.

**Cost.** Of a cluster of several stores, the command must reach two. It writes one key. With a single store, damage outside the records
with a checksum cannot be seen.

**Attacked.** A backup from before the change was restored. `database.entries` was given 3,000 files with flipped bits or cut short: it
never hung, and raised nothing but `Unreadable`.
