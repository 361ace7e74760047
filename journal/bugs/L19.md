# L19: A switch that has been switched off is paged

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_switch_that_is_off_is_not_named_for_what_its_twin_loses`, `tests/localizer/test_loud_neighbours.py::test_a_spine_whose_links_from_above_are_shut_is_off_though_those_from_below_seem_dead`, `tests/lab/sim/test_sound_switches.py::test_egress_copies_tell_which_of_the_two_it_was`; expected to fail: `tests/lab/sim/test_sound_switches.py::test_a_switch_that_goes_off_in_the_moment_that_its_twin_dies_is_not_named`
- **Found by:** an audit
- **Known issue:** Where its neighbours make no egress copies, a switch that is switched off, without maintenance, within half a second of the death of one that shares its traffic may be paged with it or in its place.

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

**Second fix.** With all of this, that drill paged the switch that was off in 1 of 5 runs, on a busy machine. There 5 of the dead twin's 8 links from above had read as
shut, so the next links to stop were given its deaths. [N82](N82.md) found one way for that to happen, missing copies, and mends it. A link also counts as dead, for its
neighbours' sake, once its far end has been proved dead. That drill was not run again.

And a port that is down makes no egress copy, while one that leads to a dead switch does. So each link notes which copy its loopbacks leave last, and a routed death
goes to the links on which they leave the same. That tells the twins apart even if both stop in the same moment: the test for that, with `egress: all` on every switch, failed before.

**What is left.** Without egress copies, twins that stop at once end their copies and their loopbacks together, and the routed probes die
in equal numbers whichever it was. Only the path that each flow took before could tell, and only on gear that keeps flows in place when a link goes.
Where the two are the only ones of their plane, even that cannot: every flow dies at the same hop, whichever is off, and also if both are dead. A page for either is wrong in one of those cases, and
no page leaves a plane that drops everything unalerted. So no fix is possible there. With three or more, to send flows again whose earlier paths are known has not been tried; hopsight keeps no such paths.

**Third fix.** Where each leaf has three spines, the two could also both seem switched off, and then the dead one had neither an alert nor a notice. Both now get an `ambiguous_loss` notice that names them
(`Notices._of_twins`). The last line of [N424](N424.md)'s test failed without it.
