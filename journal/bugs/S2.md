# S2: A restart spreads one flipped bit to all three disks

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_spreading_damage.py::test_a_store_that_returns_does_not_help_a_damaged_one_to_outvote_the_sound_one`, `::test_a_large_ledger_is_compared_too`

**How it showed.** A returning store copied the leader's database unchecked. If that was the damaged one, the two outvoted the sound store,
which deleted its copy. The first fix had it compare the other two, but not above 128 MB, nor if a call was slow or failed (R9). The
comparison each minute stopped at 128 MB too (S20).

**Cause.** A comparison read every key over the network, at one revision, which etcd keeps for only 10 s. So it had to be optional.

**Fix.** Each etcd sums its own database (`HashKV`), and the sums are compared if they are of the same revision and compaction. No data
moves, so there is no limit, and a store joins only under a leader that was found sound. Each guard asks all stores at once, since their
compactions would otherwise differ.

**Cost.** A store's writes wait while it sums: 0.4 s for 390 MB on two busy cores, three times a minute. A store that cannot compare the
others does not join until it can.

**Checked.** 248 comparisons among 49 random failures of three stores, and of five with TLS, found no false difference. Not covered: a flip
in the seconds between the comparison and the copy.

**Attacked.** The sound leader was killed as the copy began, and the damage reached all three disks: see [N103](N103.md).
