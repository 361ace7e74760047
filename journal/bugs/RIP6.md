# RIP6: A dead spine is not paged if no reply is routed through it

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** A spine died as its link to one pod was shut, and the other pod's hosts were all silent. It got only `out_of_service`. Before the fix for [PILE8](PILE8.md) the simulator paged it in 4 to 6 s.

**Cause.** That fix calls no switch dead while replies go round it.

PILE8's wait has since been undone. This scenario was not run again.
