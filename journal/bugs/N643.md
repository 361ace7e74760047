# N643: Once a lost store's name no longer resolves, giving up two stores never brings the ledger back

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_given_up_but_running.py::test_the_last_store_goes_on_though_the_name_of_one_that_was_lost_no_longer_resolves`
- **Found by:** a tester of the operator's tools

**How it showed.** The guards began a new round every 5 s, and the advice was to wait for an election.

**Cause.** An empty etcd looks up every member's name, to compare its own list with its peer's.

**Fix.** That of [N454](N454.md): it no longer compares them. The test fails without the fix.
