# N945: A ToR that begins to eat everything for its hosts while the stores have no quorum is never paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_in_a_gap.py::test_a_tor_that_began_to_eat_all_for_its_hosts_is_paged`
- **Found by:** a tester, on a real cluster

**How it showed.** Two stores were killed for 21 s, and [N122](N122.md)'s fault began meanwhile. In the 45 s after the system was ready again there was no alert
and no notice, in 2 runs of 2. The ToR read `partial`, with `hosts_not_answering`.

**Cause.** Without a quorum the probers stop, and after 5 s without evidence each localizer starts afresh. It then forgot which racks had been reached, and
a rack that was never reached is left alone.

**Fix.** A localizer keeps that one fact through every fresh start (`StarvedRacks.take_over`). All the evidence for the alert must still be new.
The same file tests that a rack which goes off, stalls or is firewalled in the gap is not paged, nor one that was never reached.

**Cost.** N122's cost now holds for a rack that goes off in such a gap too. The fact is only in memory: see [N946](N946.md).
