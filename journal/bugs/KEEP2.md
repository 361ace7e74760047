# KEEP2: The maintenance of over 1,350 parts cannot be ended at once

- **State:** fixed
- **Kind:** other
- **Test:** `tests/repair/test_ending_at_a_node.py::test_one_request_ends_what_many_have_begun`
- **Found by:** a reading of the code, confirmed with a real etcd

**Cause.** A request starts at most 1,000 parts, but a pattern may end what many have started. etcd allows 128 operations, less those of the enclosing transaction, so 28 groups of 100 were refused. Nothing was ended.

**Fix.** The groups have 30 operations, and nest as deep as is needed. It is still one transaction, so etcd's limit on a request's size applies: about 50,000 parts at 8 MB.
