# RIP2: A sound ToR is paged if its hosts go down as its mirror begins both to lag and to lose

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_stopped_tors.py::test_a_sound_tor_is_not_paged_if_its_hosts_go_down_as_its_mirror_lags_and_loses_most_copies`
- **Found by:** an independent test of the fix of [LOUD14](LOUD14.md), in the simulator

**How it showed.** With no IP-in-IP, a rack went down while its ToR's copies came 2 to 3 s late and nine in ten were lost. It got the page that lists two causes.

**Cause.** So few copies were taken for a dead ToR's stragglers, for however long they came.

**Fix.** They count again from 4.5 s after the first probe that the ToR did not copy in time.

**Cost.** A dead ToR's copy that is later than that still puts off its page; at 3.5 s one did, in the test of LOUD14. And a mirror that lags and loses still more can seem to have stopped up to 4 s sooner than before LOUD14.
