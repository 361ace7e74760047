# A16: A `promise.loss` of 1e-9 overflowed in the localizer

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cli/test_careless_commands.py::test_a_number_that_no_node_could_run_on_is_refused`

See [A15](A15.md).
