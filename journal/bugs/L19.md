# L19: A switch that has been switched off is paged

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_switch_that_is_off_is_not_named_for_what_its_twin_loses`, `tests/localizer/test_loud_neighbours.py::test_a_spine_whose_links_from_above_are_shut_is_off_though_those_from_below_seem_dead`; expected to fail: `tests/lab/sim/test_sound_switches.py::test_a_switch_that_goes_off_in_the_moment_that_its_twin_dies_is_not_named`
- **Known issue:** A switch that is switched off, without maintenance, while one that shares its traffic is dead may be paged with it or in its place: most often if both happen within half a second, and now and then at 1,200 switches on a machine that is short of CPU.

**How it showed.** Once in an audit, and in `beside-loud:0` and `:910031`. Then in four of the first five settings that were made for it: a spine or
leaf was off while its twin was dead, or dropped 60% with its copies. The audit's own case was not replayed.

**Cause.** A link on which loopbacks die is dead, and not merely shut, if routed probes die there too. No copy shows which of several equal links a
lost routed probe took, so the twin's deaths were shared out to the shut link. The twin's own links could then even come to read as shut.

**Fix.** Beside a loud fault, a link is judged by how many routed probes die on all those links together: as many as the twin alone would
lose, or as both would. The twin's loss is measured link by link. The order in which the two stopped says which has the first claim on the
deaths. And no single review can turn a link that is dead, shut or beside a loud fault. Last, no switch is named for dead links while routing goes round nearly all of its links from above:
those carry many routed probes, and the others so few that some seem dead by chance.

**What failed.** Without that last rule, and counting every link's small losses as the twin's, the switch that was off was still paged in 4 of 5 runs of
`drills/beside-loud.yaml` on real processes. In two of them the dead twin's links had read as shut.

**Cost.** In the simulator a second death beside a first was paged in 0.5 to 1.9 s, and once in 3.9 s. A dead link that is drained reads so about half a second later.

**What is left.** With all of this, that drill paged the switch that was off in 1 of 5 runs, on a busy machine. There 5 of the dead twin's 8 links from above had read as
shut for seconds, on a few routed deaths a second each, so the next links to stop were given its deaths. Why they read so was not found. Not tried: counting
a link as dead, for its neighbours' sake, once its far end has been proved dead. No simulated run has shown it.

And if one twin goes off just as the other dies, both stop their copies and their loopbacks at once, and the routed probes die
in equal numbers whichever it was. The evidence is the same both ways round.
