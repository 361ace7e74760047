# I13: `keys make` overwrites the authority's key, or the machines' secrets

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/security/test_keys_again.py::test_keys_make_replaces_neither_the_authoritys_key_nor_the_machines_secret`

**How it showed.** It replaced `authority.key` if `authority.pem` had been moved away, and the machines' secrets if `secret` had.

**Cause.** `keys.make_keys` took one missing file to mean that none had been made.

**Fix.** It does not replace a secret or an authority of which a file has been moved. (Commit 9cdd237.)
