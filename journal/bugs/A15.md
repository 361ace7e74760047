# A15: Settings that passed validation ended a node

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/test_careless_commands.py::test_a_number_that_no_node_could_run_on_is_refused`

**How it showed.** `max_rate: 1e10` ended a prober, which asked for 559 GiB (A15), and `10**18` gave a traceback (I26).
`promise.loss: 1e-9` overflowed in the localizer (A16).

**Cause.** Most numbers were bounded on one side only.

**Fix.** Each number of `promise`, `alerting` and `probing`, and `archive.file_seconds`, has bounds at which the nodes still run.
A node's name must do for a folder: `../x` made a store's folder outside `state_dir`.

**Cost.** A file with such a value is now refused.
