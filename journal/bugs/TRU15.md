# TRU15: A warning's rate is five times too high, and stays so

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_warnings_rate_is_put_right_only_while_its_loss_goes_on`

**How it showed.** In `whisper:8200002` a warning gave 0.049% for a loss of 0.01%. The draws have since moved, so that run itself could not be traced.

**Cause.** An alert is written as soon as a few losses prove it, which favours those that came close together. A page's rate was then counted again ([N260](N260.md)), and a warning's never.

**Fix.** A warning's is too. Six more losses of 0.01% cannot prove the fault anew, so they need only lean that way.

On the bench a ToR lost 0.05% until it was warned of, and 0.01% afterwards. Of 15 warnings, one was put right within 10 s before. Now all are, within 3.5 s.

**Not chosen.** To wait for 12 losses before any warning would make such an error about 30 times rarer, by arithmetic. But behind a policer the warning is often all that there is for seconds.
