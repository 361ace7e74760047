# N100: One flipped bit in one store empties the archive, or ends probing or the feeds for good

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_damaged_numbers.py`

**How it showed.** One bit was flipped in the database of one of three running stores, in a value that [S14](S14.md), [S21](S21.md) or
[S22](S22.md) had added. In the archive's clock, the archiver deleted every file. In the last epoch, a prober wrote an epoch of 10^19 to all
stores, which no ID can hold. In the generation, a client noted a loss that had not happened, and began a generation whose ID no cursor can
hold. In a generation's record, a client kept the wrong end of a feed after it had gone on to a sound store.

**Cause.** These values had no checksum. Clients acted on them and wrote them back, so the damage outlived the damaged store.

**Fix.** They are under `hopsight/checked/`, and each ends with a checksum. A client that gets a damaged one asks the next store.
A backup, and a store that returns, check them too.

**Cost.** Nine bytes for each value. A ledger with only one store must be restored if one of them is damaged.
