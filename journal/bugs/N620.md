# N620: A ToR's black hole gets an all-clear once its mirror stops

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_tors_black_hole_is_cleared_only_if_mended_once_its_mirror_stops`, `tests/localizer/test_all_clear.py::test_a_black_hole_that_no_loopback_and_no_copy_can_place_is_over_only_if_mended`
- **Found by:** a search for the kin of [N530](N530.md)

**How it showed.** A ToR dropped 5% of the flows to its hosts, and was paged. Its mirror stopped, and 30 s later the alert resolved. IP-in-IP worked everywhere.

**Cause.** As in N530. No loopback meets a ToR's ports to its hosts.

**Fix.** The same. Both tests fail without it.

**Cost.** While its mirror is off, a mended ToR's alert stays open if its hosts drop probes.
