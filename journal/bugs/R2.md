# R2: A store that finds the other two differing stays out

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_store_rejoins_two_that_differ_in_a_value_that_it_never_had`, and the tests on either side of it; `tests/ledger/store/test_checksums.py`

**How it showed.** A bit flipped in a value with no checksum, and another store restarted before the next comparison. It could not tell
which of the two was sound, and stayed out.

**First fix.** Its old disk is the third witness. An entry never changes, so that disk has every live entry that is no newer than its last. That left
a value written after the store went, or an empty disk. And if either of the two then stopped, all three waited for a person.

**Fix.** Each guard keeps the checksums that etcd lacks (`store/checksums.py`). It watches its own etcd, which tells of each entry before any disk has held it, and reads the older
entries once. A checksum covers the key and the revisions too. A returning store asks both guards for theirs. They are also written to a file as they come, and so tell two stopped stores apart.
The three cases were seen to fail without it.

| also considered | why not |
| --- | --- |
| a checksum in every value | it misses keys and counts, and changes a dozen formats |
| look the value up in etcd's log | that holds only the last minutes, and no counts |
| join either, without a vote | the damage would stay for good |

**A test was changed.** `test_a_store_that_returns_keeps_its_disk_if_nothing_shows_which_of_the_others_is_sound` had the very case that now has an answer. It pauses the damaged store's guard as well,
so that still nothing shows it, and requires the same as before.

**Cost.** At 100 writes a second, of 2 KB each, a guard takes 4.5% of a core, where it took 0.8%. It reads its store once after each start, and keeps a checksum in memory for each entry.

**Where nothing can show it.** A checksum must be older than the damage. There is none in a store's first second of service, for the last entries before a loss of power, or for the key of a seal from before its store's last start.
If just such a bit flips, and the third store has no copy of it either, two copies differ and nothing tells them apart. The stores then keep both, and wait.
