# L19: A switch that has been switched off is paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_switch_that_is_off_is_not_named_for_what_its_twin_loses`, `tests/localizer/test_loud_neighbours.py::test_a_spine_whose_links_from_above_are_shut_is_off_though_those_from_below_seem_dead`, `tests/lab/sim/test_sound_switches.py::test_egress_copies_tell_which_of_the_two_it_was`, `tests/lab/sim/test_sound_switches.py::test_where_nothing_shows_which_is_off_both_get_a_notice_and_neither_is_paged_alone`, `tests/lab/sim/test_dead_twins.py::test_a_top_switch_that_goes_off_as_another_dies_shares_a_notice_and_a_page_with_it`, `tests/lab/sim/test_dead_twins.py::test_one_that_goes_off_just_after_the_other_died_is_not_paged_and_the_other_is`, `tests/lab/sim/test_sound_switches.py::test_a_switch_that_goes_off_in_the_moment_that_its_twin_dies_shares_one_true_page_with_it`
- **Found by:** an audit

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

**Third fix.** Where each leaf has three spines, the two could also both seem switched off, and then the dead one had neither an alert nor a notice. Both now get an `ambiguous_loss` notice that names them
(`Notices._of_twins`). The last line of [N424](N424.md)'s test failed without it.

**Fourth fix.** Which of the two was paged was still a matter of chance: the one that was off was in 4 runs of 9. Now two switches whose loopbacks stop within a quarter of a second are set against those that share their traffic
and still work (`evidence/twins.py`). If one is off, as many routed probes die as pass each of those; if both are dead, twice as many. Until the count shows that both are dead, neither is named, and both get the notice.
All three cases of the new test paged the one that was off without the fix. With neither proved, a leaf below them was once paged for the replies that the dead one ate; so what may have been bound for either
is no longer any other switch's own (`proof._may_be_twins`). The test's second case failed without that.

**Cost.** A neighbour's own loss towards them is not alerted meanwhile. The dead one has a notice and no page. Where both are dead, the first page came at most 0.4 s later in six runs of seven, and 5 s later in one ([N624](N624.md)).
The simulator's `notices_true` counts the notice at the one that is off as having no cause.

**Fifth fix.** Of three top switches, the one that was off was paged in four runs of four: at the same moment as the death, or 0.35 s before or after it. Top switches are now counted like any others, by what arrives from
the probers. And two that stop up to 1.2 s apart are a pair too. If a link to the first read dead before the second stopped, the first is paged as ever, and the second waits for the count, for at most 3 s.
If routing was seen to go round the first, nothing waits. If neither, and they are within 0.6 s, both get the notice. In four such runs the one that was off was not paged, nor in four with spines. Both new tests failed without it.

**Cost.** A top switch that dies just as another goes off has a notice and no page. Where both were dead, both were paged as soon as before.

**What is left.** To name the dead one. Hopsight does not know the switches' hash, so swapping the two turns the one case into the other, probe for probe. Only the path that a flow took before they stopped could tell,
and only on gear that keeps flows in place when a link goes. On gear that hashes them all anew no fix is possible. For the other, the analyzers would have to keep the paths of answered flows and the localizer have them sent again; that has not been tried.
Where no third switch shares the traffic, all of it dies whether one is off or both are dead. A page may then be wrong, but no page would leave total loss unalerted.
`tests/lab/sim/test_same_packets.py` shows it: whichever is off, and if both are dead, hopsight receives the same bytes at the same times. If the one that is off is in maintenance, see [N790](N790.md).

**Last fix.** The two now share one page, which says that at least one of them is dead: see [two-causes.md](../two-causes.md).
