# I10: A key that is given twice silently undoes the first

- **State:** fixed
- **Kind:** other
- **Test:** `tests/base/test_careless_files.py::test_a_key_that_is_given_twice_is_refused`, `tests/base/test_careless_files.py::test_no_file_ends_in_a_traceback`

**How it showed.** Pasting a second `probing:` block stopped the probing of the other classes, and `store-1` twice left two
stores. `check` called both files valid. Deep nesting and `!!bool x` ended in a traceback.

**Cause.** `inputs.read_data` let the later key win, and caught too few errors.

**Fix.** Such files are refused. (Commit b51c8ed.)

**Cost.** A file with a repeated key, which used to load, no longer does.
