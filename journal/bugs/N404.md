# N404: A mended leaf's alert is held open by its ToRs' policers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_known_policers_losses_below_it_do_not_end_a_clean_spell`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500031`, two leaves' alerts resolved 80 and 62 s after their faults had ended.

**Cause.** The limits of the ToRs' policers are tried now and then. With their mirrors policed too, the runs that they took seemed lost on leaving the leaf, and began its 30 clean seconds again.

**Fix.** Whole runs of loopbacks, at or just before a known policer, are no return of a fault that took single probes. The seed, taken up from 60 s, resolves the first after 54 s.
The test fails without the fix.
