# N550: Very short outages that come many times a second are called a black hole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_outages_in_step_with_the_repeats_are_no_black_hole_though_the_latest_losses_hold_no_loopback`, `tests/lab/sim/test_kinds.py::test_short_outages_in_step_with_the_repeats_are_never_called_a_black_hole`
- **Found by:** a tester of the fix of [N776](N776.md)

**How it showed.** With outages of 5 ms in every 62.5 ms, three simulated runs of seven and one real run of six said `blackhole` for a while. Other periods, and outages at random, did not.

**Cause.** N776's rule supposes that a lost flow, sent again, does not meet the next outage. With this period it does. Loopbacks that are lost whole show an outage,
but only the few latest losses were looked at for those.

**Fix.** That rule does not hold for a fault whose losses were unlike a black hole's at most looks. The two runs with a leaf now say only `loss`.

**At a ToR** the proof held no loopback for four seconds, and 22% of the first second's repeats died. The analyzers now also tell whether the next flow of the same moment was lost too.
A black hole spares that one, and an outage does not ([rule 2](../exit-rules.md)).
