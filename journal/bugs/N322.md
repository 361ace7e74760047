# N322: A store that is killed as its restore begins to serve throws the restore away

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_restore_is_not_overtaken_by_a_partner_that_serves_that_very_restore`
- **Found by:** a tester of the fixes for the stores

**How it showed.** On real stores, in 4 of 4 kills that fell in the moment. The stores then waited for a person, with every disk sound. The fix for
[N283](N283.md) brought it.

**Cause.** Its partner, which had just begun to serve that very restore, counted as a store that had overtaken it.

**Fix.** Only a store of another generation counts. The test needs the new argument, so it was the tester's script that showed the difference.
