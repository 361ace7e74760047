# N423: The sound neighbours of a switch that the topology lacks are paged for its loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unlisted_switch.py`
- **Found by:** a tester of the promises, on real processes

**How it showed.** A leaf carried traffic and was not in the topology file. It lost 1%, and its three ToRs and two spines were paged. In the simulator the same held for a spine, and for either when dead.

**Cause.** Routed probes that it loses are last seen at a neighbour. Loopbacks cross all of that one's listed links unharmed, which was taken to show that the loss is its own. And where only one
listed switch joined the hops on either side, that one was taken to be the hop.

**Fix.** A loss whose next hop no copy showed does not count against a switch if there is a sign of another way (`inference/unlisted.py`): no listed way leads from it to that rack; or the rest of a long
run left no copy at any listed neighbour, though their mirrors work; or, for loud loss, all the switches beside it lose alike. The four cases failed without the fix.

**Cost.** The unlisted switch is not alerted, and its neighbours read `partial`. If every ToR of a pod drops over 1% of replies, and no loopback, in whole runs, none is named.

**Second fix.** Loss of under 1% in whole runs, or of lone replies, left none of these signs, and did page the neighbours in [the search](../false-pages.md). The runs that get through are now counted too. If the listed neighbours copy half a link's share fewer than their mirrors should, a loss with no next hop counts against no switch.
Where only one listed switch could be the hop, the ends of runs were still put on it. They now go with the losses that show it to be passed by. The cases are in `tests/lab/sim/test_piled_up_trouble.py`.

**Left.** [PILE8](PILE8.md).
