# A8: Empty UDP datagrams end an analyzer

- **State:** fixed
- **Kind:** security
- **Test:** `tests/wire/test_odd_arrivals.py::test_an_analyzer_outlives_a_flood_of_empty_datagrams`

**How it showed.** 300,000 of them, sent to a real analyzer's `capture` port, ended it with `IndexError`. No secret was needed. An
analyzer that listens on an `interface` was not affected.

**Cause.** `Analyzer._read_copies` read the last item of an empty list.

**Fix.** It allows for a read that brings no copy. (Commit 0b0c310.)
