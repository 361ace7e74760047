# N936: Once a black hole has turned into random loss, its alert goes to and fro between the two kinds

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_kinds.py::test_a_black_hole_that_turns_into_random_loss_does_not_go_to_and_fro`, `tests/localizer/alerts/test_black_hole_over.py::test_a_standby_forgets_a_black_hole_when_the_alert_does`
- **Found by:** a tester of the core

**How it showed.** A ToR black-holed 0.5% for 11 s, and then lost 0.5% at random. Its alert was updated to `loss`, and then to `blackhole` and back ten times more in 35 s.

**Cause.** The flows that had died in the black hole were never forgotten. So each proof with too few losses to look unlike a black hole made it one again.

**Fix.** When an alert goes from `blackhole` to `loss`, every localizer whose count of flows still says black hole counts them afresh. The tests fail without the fix.

**Cost.** If the black hole comes back, its kind must be shown anew, which took 5 s in the test.

**Limit.** The change to `loss` itself is no sooner than before. It needs a proof with losses unlike a black hole's, which in two simulated runs took 9 s and over 10 s.
