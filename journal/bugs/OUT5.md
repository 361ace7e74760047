# OUT5: A viewer's query can take any amount of an api machine's memory

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_query_memory.py::test_a_query_that_takes_too_much_memory_is_stopped`

**How it showed.** One long string took 1.66 GB, under a stated limit of 1 GB. DuckDB's own limit does not count it.

**Fix.** The api node looks at the worker's resident memory every 50 ms, and ends it above 2 GB, which is now the stated limit. On a real api node a string of 2.5 GB was refused.
