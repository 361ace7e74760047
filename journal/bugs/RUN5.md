# RUN5: After a restore, a node that was down at a `resume` pauses the fleet when it returns

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_any_order_of_restores.py::test_the_last_confirmed_change_of_each_thing_stands`
- **Found by:** an independent test of the operator's tools, on real processes

**Cause.** With 55 changes between the two, the running nodes made the `resume` again but not its pause. The returning node did not know their order, and let the stricter stand.

**Fix.** That of [RED1](RED1.md).
