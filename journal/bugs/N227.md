# N227: A ToR that drops all that leaves it, on and off, is alerted late or never

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_so_is_one_that_no_loopback_can_show[a ToR drops all that leaves it, every other second]`
- **Found by:** grouping the misses of [N5](N5.md)
- **Known issue:** A ToR that drops everything on its way out, but only for a second or so at a time, is alerted late or never.

**How it showed.** In `production:3700000` a ToR dropped everything on its way out for one second in two. It was never alerted; alone on a small
fabric it took 12 s or more.

**Cause.** Its loopbacks die as on links that flap, and the probes to its hosts as at ports that are down. Neither is evidence against it, as in
[N122](N122.md), and a second is too short for a link to be found dead.

**No fix was tried.** That both stop and return in the same moments, again and again, could tell it from sound gear.
