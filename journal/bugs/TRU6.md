# TRU6: A mirror that stops after losing a few copies holds its alert open

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_tors_black_hole_is_cleared_only_if_mended_once_its_mirror_stops`

**How it showed.** That test failed when the fix of [TRU4](TRU4.md) moved its draws.

**Cause.** A mirror counts as stopped if it misses 94% more copies than it used to lose at random. This one had last read 9%, so it counted as policed, and only one probe in eleven counted towards the all-clear.

**Fix.** Once no copy has come for 3 s, every probe counts towards it.
