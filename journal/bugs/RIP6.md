# RIP6: A dead spine is not paged if no reply is routed through it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_dead_or_shut.py::test_a_dead_spine_is_paged_though_no_reply_is_routed_through_it`

**How it showed.** A spine died as its link to one pod was shut, and the other pod's hosts were all silent. It got only `out_of_service`. Before the first fix for [PILE8](PILE8.md) the simulator paged it in 4 to 6 s.

**Cause.** That fix called no switch dead while replies avoided one of its links, and none died on the others.

**Fix.** Replies must be seen to avoid every link from below. Both cases of the test fail with the first fix.
