# N523: `hopsight query` prints odd values wrongly, or ends in a traceback

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_sql_answers.py::test_odd_values_are_json_and_no_digit_is_lost`, `tests/api/test_sql_answers.py::test_a_date_beyond_the_calendar_is_bad_input`
- **Found by:** a tester of the clients and connectors

**How it showed.** `--json` printed `NaN`, and a probe ID inside a struct as a number. An interval was printed as a Python value, an epoch as
`1.799e+09`, and an endless date gave a traceback.

**Cause.** None of these was thought of.

**Fix.** They are `null`, a string, seconds, all whole digits, and one line with exit code 2.

**Attacked.** The same values inside lists and maps, huge sums and nanosecond timestamps were still wrong, and are mended too.
