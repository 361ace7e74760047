# O12: A probe that was read as answered comes again as insufficient_evidence

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_after_a_loss.py::test_after_a_restore_every_reader_writer_and_receiver_is_told`

A batch that was open in the backup has lost its seal, and is sealed again as unknown. Whoever had read the first seal is beyond the
point to which the ledger went back, and is now told that those positions are void before it gets the second: see [S14](S14.md).
The first outcome is not brought back. Dropping such batches was rejected: where nothing was lost, their probes would have no outcome.

**Attacked.** With [S14](S14.md); no second outcome came without a refusal first.
