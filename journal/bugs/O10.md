# O10: The return of a cut-off leading analyzer blinds hopsight

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_blindness.py::test_switches_stay_healthy_when_the_leading_analyzer_is_cut_off_and_comes_back`

**How it showed.** Blind for under a second on real processes. In the simulator likewise after a cut of 10 s; after one of 4 s, too few
switches read healthy for over 4 s.

**Cause.** A localizer that is cut off hears no other, and takes itself to be in charge. On its return it published its blind view over
the standby's, and then stayed in charge, since its fitness counted only restarts and stalls.

**Fix.** One that heard no prober for 1.5 s is less fit for the next 9 s. If it then finds another's view in the ledger, it publishes
nothing for 1.5 s, in which it hears who is in charge.

**Cost.** If the leading analyzer dies while all probers are down, the first view that says so comes 1.5 s later. Readers are blind
meanwhile in any case.
