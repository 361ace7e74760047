# A15: Settings that passed validation ended a node

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cli/test_careless_commands.py::test_a_number_that_no_node_could_run_on_is_refused`

**How it showed.** `max_rate: 1e10` ended a prober, which asked for 559 GiB (A15), and `10**18` gave a traceback (I26).
`promise.loss: 1e-9` overflowed in the localizer (A16).

**Cause.** Most numbers were bounded on one side only.

**Fix.** Each number of `promise`, `alerting` and `probing`, and `archive.file_seconds`, has bounds. Nine short simulations at those bounds
ran without an error; two more, at 20 million probes a second, were too slow to finish. The bound on `file_seconds` was not run.
A node's name must do for a folder: `../x` made a store's folder outside `state_dir`.

**Cost.** A file with such a value is now refused.
