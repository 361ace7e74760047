# N555: `ack` and `maintenance start` crash for a user ID without a name

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/test_terminal.py::test_a_user_without_a_name_can_acknowledge_and_begin_work`
- **Found by:** a tester of the clients

**How it showed.** As in many containers, both ended in a `KeyError`, and nothing was acknowledged (P42).

**Cause.** The default for `--by` was looked up in the password file.

**Fix.** Without a name there, it is `uid` and the number.
