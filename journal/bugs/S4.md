# S4: An outdated `give-up-store` mark lets one old disk lose confirmed writes

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_old_marks.py::test_an_old_disk_does_not_give_up_a_store_that_has_come_back`, `tests/ledger/test_old_marks.py::test_a_store_that_died_while_another_was_being_replaced_does_not_give_up_the_new_one`

**How it showed.** A store was given up, and later replaced. At the next outage the other two did not wait for it, and 20 of 20
seals were lost though its sound disk held them. Either an old disk still had the mark, or the mark's holder had died while the
replacement was copying.

**Cause.** `rules.given_up` believed any mark, and `Guard._upkeep` took marks back too late.

**Fix.** A store joins only once it is no longer given up, and an old disk's mark does not count. (Commit a559ada.)

**Cost.** If a guard was down when `give-up-store` was run, and its log is a term behind, the command must be run again once that
guard is up. At that commit the model behind `make store-search` had only the first half of the fix, and no old disk with a mark.
