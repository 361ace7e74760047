# I28: A damaged `authority.key` gave a traceback

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cli/test_careless_commands.py::test_keys_make_issues_nothing_from_a_damaged_file`

**Cause.** `keys make` trusted the files that it found. It also copied a secret that was cut short over each machine's, and would sign with the key
of another authority, replacing sound certificates by ones that no node accepts.

**Fix.** The secret, the authority and its key are checked before anything is written.
