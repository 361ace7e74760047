# I30: A huge `decode --port` gave a traceback

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cli/test_careless_commands.py::test_decode_takes_only_a_port_that_can_be`

**Cause.** The option had no range. **Fix.** It has, as has `import-netbox --every`. An option out of range gets the usual lines of usage, and exit code 2.
