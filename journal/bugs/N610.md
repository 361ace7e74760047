# N610: A quiet black hole that begins together with other faults goes on being called loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_repeats_are_sought_for_as_long_as_some_die_and_none_is_halved`, `tests/localizer/test_black_holes.py::test_a_few_dead_flows_show_one_though_far_more_were_lost_by_faults_that_were_not_yet_known`, `tests/localizer/test_black_holes.py::test_a_few_strays_show_none_while_the_faults_own_lost_flows_go_on_surviving`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6600008`, `spine-0-2` black-holed 0.1% of flows. It was paged after 1.3 s, as `loss`, and stayed so.

**Cause.** Before it was proved, 102 lost flows had passed it when sent again. Most were other faults', not yet known, and 85 counted against a black hole.
Against so many, eight flows must die there. Four did, and no more repeats are sought after 5 s. [N604](N604.md)'s rules left none of them out.

**Fix.** Repeats are sought for 5 s after each death while none is halved, and no longer stop at eight deaths, which could be just too few. The first test fails without the fix.

**Cost.** Up to 2,000 unmarked probes a second, for longer.

**Second fix.** It still took eight or nine deaths. Four will now do if they all came after the fault was proved, none was halved, and at most half as many lost flows have survived since then (`flows._kills_flows_lately`).
Random loss goes on leaving survivors, so strays do not make it a black hole ([N604](N604.md)). Repeats are sought as before. The second test failed without it; the seed was not run again.
