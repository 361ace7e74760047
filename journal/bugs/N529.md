# N529: Two histories get the same generation, and the one that was given up comes back

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_store_rules.py::test_a_history_that_leaves_a_store_out_is_later_than_any_that_this_store_went_on_to`
- **Found by:** a tester of the fix for N452

**How it showed.** One store was given up, and the others went on. Later those two were given up, and the ledger went on from the first. When one of
the two came back, and another store restarted, a confirmed write was gone in 3 runs of 4.

**Cause.** A new generation was the highest that the starters knew, plus one. The store that was left out had reached that number already.

**Fix.** It is at least the time at which the last of the stores that are heard stopped. Any two majorities share a store, so that is later than the
other history's start. The test fails without the fix.

**Rerun.** In two of the tester's cases, on real processes, the write stood and all three stores served one generation.

**Cost.** As for a restore, this relies on the stores' clocks being closer than the time between the two give-ups. The guards' reports have a new
field.

**Second reading.** A restore now relies on its machine's clock too, to pass a give-up that it has not heard of. And a store whose clock is far ahead
puts the generation in the future, where it rises by one again, so this bug can return until that time has come. The search of the rules has no clock,
and does not cover this.
