# C17: `keys grant` beside `keys revoke` undoes the revocation

- **State:** fixed
- **Kind:** security
- **Test:** `tests/security/test_unfinished.py::test_a_revocation_is_not_undone_by_a_grant_that_is_made_beside_it`

**How it showed.** 6 of 8 revoked tokens still worked.

**Cause.** `tokens.grant` and `tokens.revoke` rewrote the tokens file with no lock.

**Fix.** The file is changed by one command at a time. (Commit deae358.)
