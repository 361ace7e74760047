# N96: A link's alert gives the wrong direction

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_loopbacks_that_go_down_a_link_and_back_up_it_show_no_direction`

**How it showed.** In the audit's run `together` (seed 9003, the last of three), `tor-6-5` lost 1% of what came in from `leaf-6-0`. The alert named that link from the leaf
after 1.2 s, with `direction: up`, and was never updated. The loss was on the way down, not both ways as this entry first said.

**Cause.** A link is tested by loopbacks that go down it and back up it. One that the ToR drops as it comes in leaves the same copies as one that is lost on its
way back. The direction was read from whichever of the two had been supposed.

**Fix.** A link's alert gives a direction only if two of its sure losses were not about to turn back over the same link. The test failed without the fix.
The audit's run is on real processes, and cannot be replayed.

**Cost.** More links' alerts say `any`.
