# N200: In a fabric of two levels, racks that are switched off page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_egress_copies_tell_racks_that_are_off_in_a_fabric_of_two_levels`, `tests/lab/sim/test_sound_switches.py::test_without_egress_copies_the_page_says_that_the_tor_is_dead_or_off`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:4100000` a ToR is switched off, and is paged 1.1 s later. That was the stated cost of [I1](I1.md). With `egress: all` on the top switches it was worse:
two racks that were switched off paged both top switches, which were sound.

**Cause.** The top switches drop the probes for a rack that has no way left. In a fabric of two levels those are the ToR's neighbours, so the probes counted against its links, which read as dead.

**Fix.** They do not count if the top switch copies all that leaves it and made no such copy of them. The rack then reads `out_of_service`. A dead ToR, and a top switch or one of its ports that drops
everything, are still paged. The test's first case failed without the fix.

**Second fix.** Without those copies both bring the same bytes, so the page says that the ToR is dead or was switched off: see [two-causes.md](../two-causes.md).
