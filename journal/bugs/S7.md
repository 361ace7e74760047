# S7: Two restores in a row leave the stores' disks in different generations

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_restore_races.py::test_a_second_restore_takes_the_place_of_the_first_under_a_waiting_guard`

**How it showed.** The wrong backup was restored, and then the right one, while that store waited for the others. All three
served. At the next outage they said that two sound disks had no copy, and advised going on from the one that might lag.

**Cause.** `Guard._start_when_safe` watched only whether `restored/` existed.

**Fix.** A waiting guard notices a restore that takes the place of another. (Commit 9b8a173.)
