# I26: A `max_rate` of 10**18 gave a traceback

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cli/test_careless_commands.py::test_a_number_that_no_node_could_run_on_is_refused`

See [A15](A15.md).
