# B-F6: A standing black hole becomes `loss` after a change of topology

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_localizer_that_takes_over_a_black_hole_takes_it_back_only_after_repeats_of_its_own`
- **Found by:** drills with failing nodes

**How it showed.** Once, on real processes, 20 s after the change. That run was not traced, so the cause below is the likely one.

**Cause.** A localizer that took over an alert had no lost flow sent again until one had died by itself. Meanwhile the survivors of other faults, which it had not yet proved, counted against the black hole.
In a simulated restart among four faults, 11.7 had survived where 12 would have taken the kind back.

**Fix.** It asks for repeats at once, and takes back no `blackhole` of another localizer while it is still asking.
