# C24: Odd values get a 500 from the API, or a traceback from a command

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_strangers.py::test_a_value_that_json_cannot_give_back_is_refused_like_any_other`, `tests/api/test_terminal.py::test_a_value_out_of_range_gets_one_line`

**How it showed.** NaN, or half a surrogate pair, got 500. A long `--note`, or `--hours inf`, got a traceback.

**Cause.** The API could not put such a value into its own error message as JSON, and the commands did not check those options.

**Fix.** The API answers 422, and the commands refuse in one line. (Commits 81a464d, 085c4bd.)
