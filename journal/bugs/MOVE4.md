# MOVE4: A prober that cannot reach a cell's two holders keeps that cell's racks

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_partial_cuts.py::test_a_prober_that_reaches_neither_holder_of_a_cell_leaves_its_racks_to_the_other`
- **Found by:** an independent check of the clients' record

**How it showed.** With several cells, one prober lost two of the three analyzers' machines. A whole pod read `not_probed` for as long as that lasted.

**Cause.** Its reports reached neither holder of that pod's cell. The holders were live to the other localizers, so none of those took the cell. And a prober stood down only if it reached no analyzer at all.

**Fix.** A prober that reaches some localizer, but for 3 s no holder of some cell, leaves its racks to the others until it does. If all probers would stand down, none does.

**Cost.** The others probe its racks of other cells too, as if it had failed. If every prober is cut off from some cell's holders, the racks stay where they are, and those that a cell does not hear of read unobserved.
