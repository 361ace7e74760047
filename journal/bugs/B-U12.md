# B-U12: A missing interface is not named

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_missing_parts.py::test_an_uplink_that_the_machine_lacks_is_named`
- **Found by:** a trial as a new user

**How it showed.** A prober with one of two uplinks missing said "probers.prober-1.uplinks: no interface with this name".

**Cause.** The system's error does not carry the name.

**Fix.** `wire/tap.py` adds it, for probers and analyzers.
