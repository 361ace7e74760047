# I29: A path that cannot be written gave a traceback

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cli/test_careless_commands.py::test_a_path_that_cannot_be_written_is_named`

**How it showed.** `chaos --out`, and `found-ledger` where it may not make `state_dir` (I18). So did `keys grant`, `sweep replay --yaml` and a store at its start.

**Cause.** Each command had to catch the error for itself.

**Fix.** For every command but the nodes, an error that names a file is one line and exit code 2. A node does so only for its folder and its ports at its start.
