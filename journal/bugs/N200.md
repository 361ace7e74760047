# N200: In a fabric of two levels, racks that are switched off page

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_egress_copies_tell_racks_that_are_off_in_a_fabric_of_two_levels`; expected to fail: `tests/lab/sim/test_sound_switches.py::test_a_rack_that_is_off_there_is_not_paged_without_them`
- **Found by:** a sweep of new seeds
- **Known issue:** In a fabric of two levels whose top switches do not have `egress: all`, a ToR that is switched off without maintenance is paged as down.

**How it showed.** In `beside-loud:4100000` a ToR is switched off, and is paged 1.1 s later. That was the stated cost of [I1](I1.md). With `egress: all` on the top switches it was worse:
two racks that were switched off paged both top switches, which were sound.

**Cause.** The top switches drop the probes for a rack that has no way left. In a fabric of two levels those are the ToR's neighbours, so the probes counted against its links, which read as dead.

**Fix.** They do not count if the top switch copies all that leaves it and made no such copy of them. The rack then reads `out_of_service`. A dead ToR, and a top switch or one of its ports that drops
everything, are still paged. The test's first case failed without the fix.

**What is left.** Without those copies no fix is possible: for a dead ToR and for one that is off, each probe leaves the top switch's ingress copy and nothing else.
`tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times. Not to page the one is not to page a dead ToR.
The page's `ruled_out` now says that the ToR may have been switched off.
