# N355: A leaf is paged when its last spine dies just as its own mirror stops

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_leaf_whose_mirror_stops_just_as_its_last_spine_dies_is_not_named`
- **Found by:** a tester of the localizer's fixes
- **Known issue:** A leaf that has one working uplink can be paged beside the spine at its far end, if the leaf's mirror stops in the moment that this spine dies.

**How it showed.** In the simulator one of a leaf's two uplinks is shut. Its mirror stops, and 0.2 s later the other spine dies. The spine is paged, and so is the leaf: on `d24d86c` for
its shut link, and on `06bed35` as a whole.

**Cause.** Not traced. No loopback reaches the leaf from above, and its copies stop when the probes through it do, as a dead leaf's would.

**No fix was tried.**
