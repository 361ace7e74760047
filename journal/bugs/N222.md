# N222: What a policer took when it was first met hides a quiet fault

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_what_a_policer_took_before_its_limit_was_known_hides_no_fault`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700007` and `:3700019` a ToR's trial overran its policer for a moment. Those whole runs stayed its best fit for 10
s and more, so it was neither cleared nor aimed at its fault.

**Cause.** Only in a large fleet was a suspect counted afresh when its losses had stopped, and only if they had been judged its own.

**Fix.** A trial is counted afresh, and aimed by the screen again, when its best fit is of whole runs that another cause explains better and that have
all but stopped for 1.5 s. We saw the test's fault go unalerted without this; with it, it takes 6.3 s.
