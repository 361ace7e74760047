# N122: A ToR that eats everything for its hosts is taken for a rack that is off

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_simulation.py::test_a_tor_that_eats_everything_for_its_hosts_is_told_from_a_dead_rack_with_no_mirror`, `tests/lab/sim/test_two_causes_or_one.py::test_a_tor_that_eats_all_for_its_hosts_is_not_called_down_while_loopbacks_pass_it`

**Cause.** No host of the rack showed a sign of life, so its probes were evidence against no switch, and loopbacks never reach the host ports.

**Fix.** A ToR copies a probe as it enters, also if the host's port is down; the `hosts_off` notice has always rested on that. So those probes now
count once they have ended just above the ToR for 1.5 s, none has been copied there, and its mirror has meanwhile copied three quarters of at least
eight loopbacks (`evidence/starved.py`). Where the baseline has too few, more are sent. It is paged in 3.4 to 4 s, also above stalled hosts.
A rack that goes off as its ToR's mirror flickers, lags, is policed, loses 99% or loses its large copies was not. Both tests failed without the fix.

**Cost.** The lab has no gear that drops for a down port before it copies, and no summary routes. With the first, or where a ToR withdraws its
rack's route when the last port goes down and its leaves then drop those packets, a whole rack that goes off gives the same copies, and is paged.
A rack that its ToR has never been seen to pass a probe for is left alone for that reason. So is a fault that began before every localizer's start ([N946](N946.md)).
