# U13: Certificates expire without warning, and a renewal can rest on an authority that is about to

- **State:** fixed
- **Kind:** other
- **Test:** `tests/security/test_expiry.py::test_a_renewal_outlasts_an_old_authority_and_can_go_one_machine_at_a_time`

**How it showed.** A review of the defaults. Every machine's certificate is made on one day, so all nodes lose the ledger together, 825 days later.

**Cause.** Nothing read the dates. `keys make` kept the authority as it was, even once that had expired.

**Fix.** Each api node exports the end of the certificates that it started with, and a shipped rule warns 21 days ahead. `keys make` signs the authority again, with the same name and key, if it would end first. A file in a form that only OpenSSL reads gets no date: an independent reading found that it would have stopped the node. Another machine whose renewal was forgotten shows only as `HopsightNodeDown` or `HopsightStoreDown`.
