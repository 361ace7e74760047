# CERT1: For expired certificates the page advises giving up a sound store

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/security/test_expired_certificates.py`
- **Found by:** a stress test on real processes

**How it showed.** After the certificates had expired, `status` had no trouble, since old connections lived on. Restarts of the stores then blinded it, and the page said only that the ledger could not be reached. During the renewal it advised `give-up-store`.

**Cause.** A guard with which TLS failed counted as silent.

**Fix.** A certificate that either side refuses is named, in the page and in the guards' logs, in place of any advice to give up a store. An api node tries new connections to the guards every 30 s.
`status` names its own certificates from 21 days before their end, and any page for blindness does so after it.

**Not covered.** A prober's or an analyzer's certificate that ends before the api nodes' is named only in that node's log. `keys make` gives all the same end.
