# FALS5: Sound spines are paged for the replies that a dead border takes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_gear.py::test_replies_for_a_dead_border_are_not_put_on_the_bundles_to_the_other`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `bundles:81000004` one of two borders died and was paged. Three sound spines were then paged for a black hole on their bundles to the other border.

**Cause.** Their links to the dead border read as shut; why was not traced. `evidence/members.py` then put all the runs that vanished above them on the only bundle left.

**Fix.** A count puts no run on one link while another of the same choice leads to a switch that is proved to eat much of everything.

**Cost.** A dead member beside such a switch is named only by loopbacks, until that fault ends.
