# N624: Of two spines that die together, one is alerted late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dead_twins.py::test_twins_that_both_die_are_both_paged_within_three_seconds`, `tests/lab/sim/test_sound_switches.py::test_twins_that_die_together_are_both_paged`
- **Found by:** a control for [L19](L19.md), in the simulator

**How it showed.** With two borders, and two or three spines to a plane. In seven runs the later page came after 0.7 to 7.5 s, and once not within 10 s.

**Cause.** A dead spine that is not proved in its first second soon loses only what comes from above. Its mirror is by then thought to miss copies, so a loopback that was to cross it three times counted as three
probes, of which it lost one. Each border's port counted it once. A fault on each of those ports then fitted as well as one in the spine. What its twin ate added to the borders' case.

**Fix.** Once both are known to be dead and neither shows a sign of life, each is weighed by its side towards the borders, without the losses that may be its twin's (`inference/dead_twin.py`).
Every rival is still set against it. Both were paged within 1.1 s in four runs of four; two of those had taken 2.5 and 6.9 s.

**Attempts that failed.** To call their links dead once as many routed probes die as two dead switches would take. To put the routed probes that vanish beside them on the two before either is proved.
To leave out the twin's losses and no more; and to weigh loopbacks alone. After each, some runs were as late as before.
