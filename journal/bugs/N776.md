# N776: A loud black hole goes on being called loss where hosts police their replies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_a_policers_survivors_do_not_hide_one_that_takes_whole_runs_unless_it_may_be_flapping`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7200039` a ToR black-holed 2.6% of flows. Of the lost flows that were sent again, 238 died there and 178 counted as survivors.

**Cause.** An outage takes whole runs too, so three quarters had to die. Policers lose flows that then survive.

**Fix.** It is enough that flows die in most moments, and four times as often as its rate would have it. Outages that come so often and take under an eighth are over before a flow is
sent again. The test's first case fails without the fix, and its second holds a flapping fault to `loss`.

**Cost.** [N550](N550.md).
