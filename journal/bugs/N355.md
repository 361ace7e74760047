# N355: A leaf is paged when its last spine dies just as its own mirror stops

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_leaf_whose_mirror_stops_just_as_its_last_spine_dies_is_not_named`
- **Found by:** a tester of the localizer's fixes

**How it showed.** In the simulator one of a leaf's two uplinks is shut. Its mirror stops, and 0.2 s later the other spine dies. The spine was paged, and so was the leaf.

**Cause.** Replies die beyond the leaf and are last seen at the ToRs, so the links up to the leaf read as dead. The loopbacks that test those links had no way on but the leaf's shut uplink.
They were kept as evidence all the same, since a dead link outranked a shut one. When the uplink came back, nothing said any more that they had been doomed.

**Fix.** A loopback on its way up is no evidence if it was to leave the next switch by a blocked uplink (`evidence._has_no_way_up`). A switch that dies is still shown by the loopbacks from above.
A switch without copies also gets no `decap_limited` notice, which this leaf did for a second. The test failed without the fix.

**Attempt that failed.** To leave out what was lost while the mirror was measured as dark. No probe passes such a leaf, so its mirror is never measured.
