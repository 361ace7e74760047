# N775: A leaf's random loss is called a black hole for flows that its ToR eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_flows_that_all_die_on_the_way_to_a_black_hole_show_no_other_wherever_that_is_thought_to_be`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7100026`, for 0.6 s, above a ToR that had a black hole.

**Cause.** The dead flows were all on their way to that ToR. [N604](N604.md) leaves those out only where the ToR's latest fit covers them. Flows that die on one link count
only if the fault takes whole runs, and in one proof the ToR's made it seem so.

**Fix.** They never count alone if that link leads to a known black hole. The test fails without the fix.

**Cost.** None known.
