# N610: A quiet black hole that begins together with other faults goes on being called loss

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_a_few_dead_flows_show_one_though_far_more_were_lost_by_faults_that_were_not_yet_known`
- **Found by:** a sweep of new seeds
- **Known issue:** A black hole of about 0.1% that begins while other faults are still unproved may keep the kind `loss`. The right switch is paged in time.

**How it showed.** In `production:6600008`, `spine-0-2` black-holed 0.1% of flows. It was paged after 1.3 s, as `loss`, and stayed so.

**Cause.** Before it was proved, 102 lost flows had passed it when sent again. Most were other faults', not yet known, and 85 counted against a black hole.
Against so many, eight flows must die there. Four did, and no more repeats are sought after 5 s. [N604](N604.md)'s rules left none of them out.

**No fix has been tried.** Those to try: go on seeking repeats while some die and none is halved; or count the survivors again once other faults are proved.
