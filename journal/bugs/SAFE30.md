# SAFE30: An empty rack's ToR that is off stops every drain above it from being `safe`, even in maintenance

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/test_unknown_parts.py::test_an_empty_rack_that_is_off_and_in_maintenance_holds_up_no_drain`, and the two tests after it
- **Found by:** an independent test of the fix of [SAFE12](SAFE12.md), which caused it. No release had it

**How it showed.** Four spines had three racks with servers, and a spare rack that was switched off. Every drain of a spine was `unknown` until that rack was removed from the topology.

**Cause.** A switch with no listed host may be a border leaf, so a drain must be seen to leave it its paths. The links of one that is off are never seen to work.

**Fix.** Its links need not be seen if it both passes no probe and is in maintenance. By the topology it must still keep its share of paths. Without maintenance the answer now says to start one.

**Why maintenance is needed.** A border leaf that has lost its mirror and ends no IP-in-IP looks just like one that is off, and still carries traffic over links of which nothing is known. Maintenance alone is not enough either, since a part in maintenance may be in use.

**Cost.** Such a drain takes 4 s or more, to see that the switch has not come back. If a switch is in use though it is in maintenance and ignores every probe, a link of it that is down goes uncounted.
