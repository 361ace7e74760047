# I1: A dead ToR in a fabric of two levels is never alerted

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_ordinary_fabrics.py::test_a_dead_tor_right_below_the_top_level_is_alerted`

**How it showed.** It got an `out_of_service` notice, or nothing, in 6 of 6 simulated runs. The campaigns, whose fabrics had four
levels, never met it.

**Cause.** `links._note_dying` ignored routed probes that were last seen at the first switch, which here is the ToR's parent.

**Fix.** Those probes count, and the ToR is alerted. (Commit ffaafe0.)

**Cost.** In such a fabric a ToR whose uplinks are all shut looks the same, and is alerted too. Put it in maintenance first.
