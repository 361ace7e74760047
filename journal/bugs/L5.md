# L5: The localizer's core is full in the audit

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_a_fit_is_given_up_only_if_it_would_have_lost`, `tests/localizer/test_crowding.py::test_a_burst_of_losses_does_not_keep_a_sound_switch_on_trial`

**How it showed.** At 1,200 switches it took 84% of its core at the median, and 19 of 52 faults were alerted in time.

**Cause.** `explain.grow` scanned about 2,400 causes at each turn, and ran fits that could not win to their end.

**Fix.** Comparing explanations is 3.4 times faster, with the same margins on 1,401 recorded inputs. In a large fleet, suspects
whose losses have stopped or were given to others take less work. The core was then 53% busy, with [L6](L6.md) and part of
[L8](L8.md) in too. No test holds the speed itself. (Commits 079eafb, 1d5e402, 533ddcf, 619762d.)

**Attempts that failed.** That alone brought only 23 of 52 in time: see [the other causes](../crowded-audit.md).
