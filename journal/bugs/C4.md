# C4: The commands send the token in the clear

- **State:** fixed
- **Kind:** security
- **Test:** `tests/api/test_terminal.py::test_a_token_for_another_machine_goes_in_the_clear_only_if_the_address_says_http`

**How it showed.** `--api api-0.example:8080` without `$HOPSIGHT_AUTHORITY` used HTTP, though docs/security.md said that the
system's authorities are trusted.

**Cause.** `Client.__init__` chose HTTP for an address with no scheme, unless an authority was named.

**Fix.** A token goes to another machine over HTTPS, unless the address says otherwise. (Commit 7c475ba.)

**Cost.** On a `trusted_network` without `https`, people must now write `http://`.
