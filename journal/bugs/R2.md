# R2: A store that finds the other two differing stays out

- **State:** partly fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_spreading_damage.py::test_the_old_disk_of_a_store_that_returns_shows_which_of_the_others_is_sound`; open: `::test_a_store_rejoins_two_that_differ_in_a_value_that_it_never_had`
- **Known issue:** If a bit flips in a value with no checksum that was written while one store was away, that store stays out, and the ledger survives no further failure until a person acts.

**How it showed.** A bit flipped in a value with no checksum, and another store restarted before the next comparison. It could not tell
which of the two was sound, and stayed out.

**Fix.** Its old disk is the third witness. An entry never changes, so that disk has every live entry that is no newer than its last. A
store with such an entry that the disk lacks is damaged, and the other is copied. The next comparison replaces the damaged one.

**What is left.** If the value was written after the store left, or its disk is empty, two copies differ and no third exists: nothing can
say which is right. To copy either would let it outvote the other, and delete what may be the only sound copy. So the store still stays out,
and tries again every 30 s.

**Attacked.** Its changed test is as strict: the case that it had is now a test that demands more. See also [N103](N103.md).
