# N533: After a border dies, nearly every ToR reads `partial` for longer than it need

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/days/test_days.py::test_a_random_scenario_keeps_the_promises[border-dies]`, `tests/localizer/test_healthy.py::test_a_fault_that_is_proved_just_as_a_link_stops_being_troubled_takes_back_its_losses`, `tests/localizer/test_bounded_work.py::test_when_work_is_short_the_rival_that_others_wait_for_is_weighed_before_a_bystander`
- **Found by:** the test suite, after the fix of W13

**How it showed.** `border-dies` passed at b9187e1. After [W13](W13.md)'s fix, which changed the random draws, 6% of its readings of undisturbed switches
were not healthy, where 5% is allowed. For a while it was an expected failure.

**Cause.** There were two. The border was weighed once before it had lost much, and then waited 1.3 s for its turn, while its neighbours were weighed
again and again and named it as their rival. And once it was proved, its losses were not taken back from the ToRs for another 1.5 s: the localizer
watched the sum of two counts for a change, and one rose as the other fell.

**Fix.** When work is short, a rival that others wait for has the claim of a promising suspect. The two counts are compared apart. Each has a test that
fails without it; with the first alone `border-dies` still failed. Its limit, seed and workload are unchanged.

**An attempt that failed.** Allowing for a dead switch as soon as it is proved, without waiting for its mirror's silence, changed nothing.

**Another that was not kept.** To revise the bounds just before coverage is published. In one run the ToRs read `partial` for 1.5 s, where it had been 1 s: the draws changed, and the border was alerted after 2.1 s and not 0.9 s.
With or without it they were healthy within half a second of that alert. So the time that the border takes to be proved sets the margin.
