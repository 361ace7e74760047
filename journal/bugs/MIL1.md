# MIL1: At a million NICs, half of the sound switches read partial

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_above_the_pods.py::test_the_borders_are_healthy_beside_shut_links_that_their_own_cell_does_not_have`, and
  `tests/lab/sim/test_late_capture.py::test_one_of_many_captures_far_behind_costs_only_the_switches_that_it_captures`. What is left has none: in the simulator computing takes no time

**How it showed.** In the last run of `million`, on 50 machines, 51% of undisturbed switches read `partial`, where 5% is allowed. Three faults were paged late, and one never. [The runs](../million.md).

**Fixed.** The borders read `loss_not_located` for as long as any link from a spine to a leaf was shut. And one swamped capture among dozens turned every switch `partial`.

**What is left.** Most are the racks of probers whose main thread is full. The hosts withheld a tenth of the median machine's time and half of the worst's, and a fifth of that thread goes to messages.
`hopsight plan` allows for neither, and racks do not move from a slow prober to the others. The localizers above the pods are nearly full too.
