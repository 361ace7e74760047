# UI10: A surging rack reads as quick

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/prober/test_delays.py::test_a_rack_that_has_just_slowed_down_is_not_called_quick_by_its_earlier_replies`

**How it showed.** With replies taking 0.2 to 6 s, the delay page gave a p50 of 1.5 to 6.8 ms for 25 s.

**Cause.** Up to 200 earlier replies were carried over, and outnumbered the new ones, of which only those under a second are timed.

**Fix.** The earlier replies are dropped when the new median is above their p99. A rack with `hosts_overloaded` has no figures.
