# C21: `hopsight query` drops a column, and rounds probe IDs

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_sql_answers.py::test_two_columns_of_one_name_are_both_shown`, `tests/api/test_sql_answers.py::test_a_probe_id_in_json_is_exact_under_any_name_and_a_missing_one_is_null`

**How it showed.** Of two columns with the same name, one was left out without a word. In JSON, `min(probe_id)` was a number that
readers round; by reading, a missing ID was "None".

**Cause.** `Query.rows` made each row a dictionary, which keeps one value for a name. `show_json_rows` knew a probe ID only by its
column's name.

**Fix.** Both columns are shown. A probe ID is exact under any name, and a missing one is null. (Commits 36ba159, 7e5b4bc.)
