# LOUD3: A ToR that eats all on one uplink is taken for switched off

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_avoided_switches.py`; its look-alike: `tests/lab/sim/test_heavy_loss_on_links.py::test_a_spine_that_keeps_going_off_is_not_paged`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `loud/large-fleet:63300100` the fault had a margin of 50 for 10 s, and none of its losses counted.

**Cause.** The eaten loopbacks seem to die on their way down, on every link to the ToR. Routed probes do not die there, so routing seemed to go round those links, though they passed other loopbacks several times a second. What dies at a switch that is off proves nothing.

**A fix that was undone.** A link that has passed loopbacks since it began to lose them did not count as routed round until it was blocked. That run's page then came after 3.6 s.
But the links of a switch that keeps going off for half a second pass loopbacks in between too. On real processes such a sound spine was paged in four runs of four. In the simulator it was not, but this change had removed the doubt that held it before.

**Fix.** Such a link does not count as routed round while routed probes have crossed it in every round of follow-up for a second (`evidence/steady_links.py`). A switch that goes off for 0.15 s or more breaks that spell.
By then other changes had moved that run's draws, and it was paged without this too; the test shows the state itself.
