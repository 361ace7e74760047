# SIZE1: A request that is too large for etcd is reported as a lost quorum

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_large_requests.py`

**How it showed.** A check against an etcd with its default limit put 1,000 parts in maintenance, with a note of 1,500 characters. That was tried for 2 s, and failed with "no quorum of the ledger answered".

**Cause.** Every refusal was tried again at the next member.

**Fix.** A refusal for size is final, and the API answers 400 with the reason.
