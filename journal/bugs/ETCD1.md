# ETCD1: With a role for `hopsight/` alone, nothing is archived

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/store/test_own_etcd.py::test_a_role_for_our_prefix_alone_stops_no_archiving`
- **Found by:** a comparison with etcd's own rules

**Cause.** The archiver first looked for others' keys, to decide on compaction. etcd refused that, which read as "no quorum", so the archiver never got further. Probing would have slowed and then stopped.

**Fix.** A refusal means that the etcd is shared ([U11](U11.md)). Any other refused call says at once which role is needed. If etcd will not tell its size, only `backlog_seals` bounds the backlog; that case has no test, since etcd 3.4 tells anyone.
