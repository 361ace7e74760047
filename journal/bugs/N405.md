# N405: A congestion warning stays open for 77 s behind a policed mirror

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_congestion_warning_ends_in_time_though_few_probes_fit`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500031`, at `tor-1-4`.

**Cause.** Congestion is ruled out by runs, so it takes the most probes, and only 2,500 a second fitted under the mirror's policer.

**Fix.** After 40 clean seconds lower odds will do, as for a loud fault. The seed, taken up from 60 s, resolves it after 42 s. The test fails without the fix.
