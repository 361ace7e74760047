# S8: With a full backlog, a total outage of the stores lasts long

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_passing_trouble.py::test_the_digest_of_a_long_backlog_costs_a_few_readings_of_it`, `::test_after_a_total_outage_two_stores_load_their_databases_side_by_side`

**How it showed.** With 100,000 seals waiting, writes resumed 72 s after all stores were restarted. A first fix, fewer pages for the digest,
left 15.5 s.

**Cause.** The guards read every key for their digests, and the second store began to load its database only when the first had finished.

**Fix.** The digest is etcd's own sum. Both stores start at once, unless one is empty and must ask the other for the members.

**Cost.** Damage in a revision that is replaced but not yet compacted now makes two stores differ too. Each store still loads its database
twice, so the time grows with the ledger.

**Measured.** With 100,000 seals in 390 MB, and all three stores on two shared cores, writes resumed in 8.0, 9.5 and 8.9 s.
A ledger at the default limit of 1,024 MB was not measured, and on such cores would take over 10 s.

**Attacked.** All stores were killed over 30 times under writes, deletes, leases and compaction, and the digests never differed.
