# K3: While spines keep changing, no alert is written anywhere

- **State:** fixed
- **Kind:** lost page
- **Test:** `tests/lab/sim/test_changing_topology.py::test_spines_that_keep_changing_hold_no_tors_page`, and its two neighbours
- **Found by:** a review of the fix for [OUT19](OUT19.md), in the simulator

**How it showed.** Four changes of spines, 3 s apart, put off the page for a ToR's 5% loss to 12.1 s, with no `blind` notice.

**Cause.** A decider heard of no loss whose path had a new switch, so all its rates were wrong, and it was allowed no alert at all. Its successor was misled by the next change.

**Fix.** A loss that only passed a new switch now counts (`cluster/new_hops.py`), though no alert lists it. Only the switches beside many new spines are held, and only their cells hurry. A hold of over 7 s makes the cell blind, which pages (`localizer/cells/holds.py`).

Two tries failed. Leaving a loopback's new hop unnamed raised an exception, since links are judged by whole routes. Keeping only the routed losses put a ToR's loss on one link in three runs.
So on a loopback's path a switch with the same neighbours stands in, but not just before the last copy, where its link would be blamed.
A leaf under new spines then had those losses without their probes, and explained away a ToR's. Its counts are now kept too (`Renumbering.places`).

**Cost.** A fault of a new spine, or of a switch beside many, still waits 3 s for its successor.
