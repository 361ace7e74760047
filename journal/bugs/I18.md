# I18: False sentences in the documents, and a traceback from `found-ledger`

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_careless_commands.py::test_a_path_that_cannot_be_written_is_named`

**How it showed.** `plan` counts one class of traffic, a large topology takes 8 s to load, and the analyzers must share the copies' one address: the documents
said otherwise, or nothing, and were mended. For the traceback where `found-ledger` may not make `state_dir`, see [I29](I29.md).
