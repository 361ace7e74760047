# S1: A store with one flipped bit is never replaced

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_store_whose_damage_made_it_miss_a_write_is_replaced`

**How it showed.** A flipped bit failed a transaction's condition on one store, so that store missed the write and its revisions
fell behind for good. After two comparisons it still served, without an acknowledgement that the others had. A write sent through
it was confirmed, and was on no other disk.

**Cause.** `rules.is_outvoted` matched the stores' digests only if their revisions were equal.

**Fix.** Digests are matched by the comparison that they were made for. The damaged store was then replaced by the first
comparison, at 69 s. (Commit 920515f.)
