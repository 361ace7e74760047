# STOP4: A query, or the check of a topology, can take over 5 s and 200 MB

- **State:** open
- **Kind:** other
- **Test:** `tests/api/test_sql.py::test_a_query_through_the_api_is_answered_or_refused_within_5_s`
- **Found by:** the fix of [STOP2](STOP2.md), which bounded every other route

**Mended so far.** The check had no limit on its memory: a file of 3 MB with a million empty switches took 7 GB. Its process is now ended at 2 GB plus 30 times the file's size, and the file is refused
(`test_reload_failures.py::test_a_check_that_takes_too_much_memory_is_ended_and_the_next_file_is_checked`).

**Why it stays.** A sound file of 12,000 switches takes 0.4 GB as JSON and 1.4 GB as YAML. The manual of 0.2.0 gives a query a minute and 2 GB. Lower limits would refuse both.
Each runs in a process of its own, at a low priority, so the api node itself stays within the bound.
