# L19: A switch that has been switched off is paged

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_switch_that_is_off_is_not_named_for_what_its_twin_loses`; expected to fail: `tests/lab/sim/test_sound_switches.py::test_a_switch_that_goes_off_in_the_moment_that_its_twin_dies_is_not_named`
- **Known issue:** A switch that is switched off, without maintenance, within half a second of the death of one that shares its traffic may be paged with it or in its place.

**How it showed.** Once in an audit, and in `beside-loud:0` and `:910031`. Then in four of the first five settings that were made for it: a spine or
leaf was off while its twin was dead, or dropped 60% with its copies. The audit's own case was not replayed.

**Cause.** A link on which loopbacks die is dead, and not merely shut, if routed probes die there too. No copy shows which of several equal links a
lost routed probe took, so the twin's deaths were shared out to the shut link. The twin's own links could then even come to read as shut.

**Fix.** Beside a loud fault, a link is judged by how many routed probes die on all those links together: as many as the twin alone would
lose, or as both would. The twin's loss is measured link by link. The order in which the two stopped says which has the first claim on the
deaths. And no single review can turn a link that is dead, shut or beside a loud fault.

**Cost.** In the simulator a second death beside a first was paged in 0.5 to 1.9 s, and once in 3.9 s. A dead link that is drained reads so about half a second later.

**What is left.** If one twin goes off just as the other dies, both stop their copies and their loopbacks at once, and the routed probes die
in equal numbers whichever it was. The evidence is the same both ways round.
