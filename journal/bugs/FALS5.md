# FALS5: Sound spines are paged for the replies that a dead border takes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_gear.py::test_replies_for_a_dead_border_are_not_put_on_the_bundles_to_the_other`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `bundles:81000004` one of two borders died and was paged. Three sound spines were then paged for a black hole on their bundles to the other border.

**Cause.** `evidence/members.py` put the runs that vanished above them on the bundle to the sound border. Their links to the dead one, which then seemed to lose no routed run, came to read as shut.

**Fix.** A count puts no run on one link while another of the same choice stops loopbacks and is not known to be shut, or leads to a switch that is proved to eat much of everything.
The second half alone was tried first. On other draws a count then named the wrong bundle 0.3 s after the death, before that was proved, and one spine was paged.

**Cost.** A dead member beside such a switch is named only by loopbacks, until that fault ends.
