# N853: `give-up-archive` does not cure an archive whose folder `identity` is damaged

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_damaged_day.py::test_give_up_archive_cures_damage_to_the_folder_of_all_marks`
- **Found by:** a tester of the operator's tools

**How it showed.** The error named the command, but after it no api node could adopt the archive, and nothing more was archived.

**Cause.** Every new ID's folder was made inside the damaged one.

**Fix.** If that fails for damage, the folder is made beside it, as `spare-identity-ID`. The ID itself says so, so every node looks there.

**Cost.** Older api nodes do not find such an archive.
