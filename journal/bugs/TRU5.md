# TRU5: A switch whose alert named one link, and was long clean, is told as two bad links

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_link_that_was_long_clean_has_not_stood_as_its_switchs_only_fault`

**How it showed.** In `failures:9000020` a ToR's open alert named one uplink. Its loss came back on both, and the alert listed each as a part.

**Cause.** Two links are told from their switch if one has lost alone for 3 s. Time in which it lost nothing counted too.

**Fix.** The 3 s begin again after a clean spell of 10 s.
