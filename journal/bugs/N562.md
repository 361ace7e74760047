# N562: The alert of a dead link into a ToR goes to and fro between the link and the whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_faults.py::test_loopbacks_that_are_not_yet_weighed_do_not_turn_a_dead_link_into_the_whole_tor`
- **Found by:** a tester of operations, on real processes on a busy machine

**How it showed.** A ToR dropped all that came from one of its two leaves. For up to 20 s at a time its alert named no link, and said 28% to 50%.

**Cause,** traced on real processes. A run of loopbacks that dies in the ToR is weighed only once its uplink has passed another, since that may be shut. But it is
counted at once, as if it had been spared. So the link's rate read far too low, and the way to the hosts, which no loopback takes, fitted better, though all
its losses had come by one link. The simulator did not show it.

**Fix.** A fault of a whole switch is put on one link if its losses came in by that one, most routed probes die there, and enough came by the others.

**Cost.** Like any link, it is named only when its switch's links are settled, so the first alert may come later than the wrong one did.
Where the link fits best anyway, those loopbacks still make its rate read low at times.
