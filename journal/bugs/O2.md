# O2: A switch that dies during a short gap of hopsight's own is not paged while it is dead

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unseen_deaths.py::test_a_dead_tor_is_paged_in_time`

**How it showed.** A ToR that died while all analyzers restarted read `unobserved`, waiting for `mirror`, for as long as it was dead.
Deaths during a lost quorum, or a restart of all probers, were already paged in the simulator.

**Cause.** An alert needs a mirror that worked until the switch died. A localizer that starts afresh never gets a copy from a dead
switch, so it took the mirror to have stopped long before.

**Fix.** Each published view says, for each switch, whether its mirror worked for as long as it was seen to pass probes. A localizer
takes that over for the switches that it has not heard, and uses it only once links into the switch are dead. Time in which no copy came
from any switch does not count as one mirror's silence. No alert comes for a mirror that stops in the gap, for a switch that is drained
and switched off in it, or for one whose mirror had stopped before.

On real processes, ToRs that died in each of the three gaps were all paged within 4.6 s.

**Cost.** The stored view has one more field, of a byte for each switch before compression. Older views are still read, but an older
node cannot read the new ones. Nothing is taken over from a view of another topology, so a switch that dies in the second in which a new
topology is taken up still gets only the `unobserved_loss` notice.

**Attacked.** Drains in the gap paged nobody. A ToR whose mirror and IP-in-IP stopped in it, above stalled hosts, was paged ([N112](N112.md)), and a death without IP-in-IP was missed ([N111](N111.md)).
