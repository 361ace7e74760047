# S9: A long backlog can never be archived, so probing never resumes

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/archive/test_held_up_archiver.py::test_a_backlog_that_is_too_long_for_one_call_is_still_archived`

**How it showed.** On two cores, listing 100,000 waiting seals took 0.5 to 2.9 s with retries, and 300,000 failed 3 of 3 times. So
it took a raised `backlog_seals`, or a slower store.

**Cause.** `Backlog.order` listed the backlog in one call, which is given 0.8 s at most.

**Fix.** It is listed in parts. (Commit 8882875.)
