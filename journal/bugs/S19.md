# S19: Receivers that follow the runbook drop real alerts after a rollback

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_after_a_loss.py::test_after_a_restore_every_reader_writer_and_receiver_is_told`

`seq` is used again only in a later `data.generation`, and the runbook's rule now compares both: see [C9](C9.md).
