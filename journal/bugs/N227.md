# N227: A ToR that drops all that leaves it, on and off, is alerted late or never

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_a_fault_that_no_loopback_can_show_is_alerted_in_time[a ToR drops all that leaves it, every other second]`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700000` a ToR dropped everything on its way out for one second in two. It was never alerted; alone on a small
fabric it took 12 s or more.

**Cause.** Its loopbacks die as on links that flap, and the probes to its hosts as at ports that are down. Neither was evidence against it,
and a second is too short for a link to be found dead.

**Fix.** A stop counts if loopbacks get into the ToR, none leaves by any uplink, and no host answers in that time, promptly or late. From the third
in 15 s its links are dead while a stop lasts (`Links._stop_again_with_replies`). A ToR that is switched off and on copies no loopback meanwhile, and
was not paged. Nor was one that ends 1, 3 or 10 loopbacks a second above a rack that keeps going off. The test failed without the fix.

**Cost.** A ToR that stops ending IP-in-IP just as its whole rack goes off, three times, is paged. The alert comes with the third stop, so it is late
if they are over 4 s apart.
