# N981: Two bad links of a spine page again with nothing changed

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_two_links_that_are_all_of_a_chips_on_one_side_stay_two_links_through_restarts`

**How it showed.** Once, on real processes, with 4 pods, `spine_chips: 2` and `cell_size: 1`. spine-0-0 lost 1% from leaf-2-0, and from second 16 also from leaf-3-0, just as analyzer-0 was killed.

| second | the alert | page |
| --- | --- | --- |
| 1 | the link with leaf-2-0 | 1 |
| 19 | the whole switch, 0.72% | 2, acknowledged |
| 46, after all analyzers were restarted and tor-3-0 died at 41 | only the link with leaf-3-0 | 2 |
| 47 | both links | 3 |
| 77 | both links, and the whole switch at 0.5% | 4 |

Pages 3 and 4 were for nothing, and the events at 19, 46 and 77 had a wrong place. After a restore it said both links, and kept to that.

**Cause.** The two links were all that one line chip has towards the leaves, which the 13 earlier simulations had missed. The chip then fits their losses best, and no sound link of it is left to show otherwise.
A chip that is not shown by twice the usual odds is told as the whole switch. Both the first widening and the last then came back in the simulator.

**Fix.** A chip with two links on a side is treated as a side with two is: if one lost alone at first, they are two links. And losses that all lie on links which are already
proved bad are never taken for a wider fault (`several_links.py`).

Two such links that begin at the same moment give the same packets as their chip, and are told as the chip.
