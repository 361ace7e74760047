# LOUD5: A quiet fault further on keeps outages from being told from a deep queue

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_outages_are_told_from_a_deep_queue_though_quiet_faults_lie_further_on`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `production:61000033` a spine lost 4% in outages. It took 158 runs whole and cut one, and the odds against a queue stayed at 0.

**Cause.** A run was left out if any known fault could have lost it, however faintly. A quiet fault on the way home could have, given enough missing copies.

**Fix.** A run is left out only if the known faults are at least a hundredth as likely to have lost it as the suspect.
