# N530: A black-holed uplink's alert resolves once its leaf has no IP-in-IP and the ToR's mirror stops

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_black_hole_that_no_loopback_and_no_copy_can_place_is_over_only_if_mended`, `tests/lab/sim/test_unplaced_loss.py::test_an_uplink_to_a_leaf_without_ip_in_ip_is_not_cleared_when_its_tor_goes_dark`
- **Found by:** a tester of the localizer's fixes

**How it showed.** On real processes the critical alert resolved 31 s after the mirror stopped, while the fault went on.

**Cause.** The fix of [N561](N561.md) looked only at losses that the ToR had copied. A run that vanishes at a ToR that sends no copies could have been
lost anywhere on its way home, so it is not logged at all, while those that get through count for the leaf.

**Attempt that failed.** To look for such runs in the log. Only the few that lack a copy by chance are there. On hand-built evidence the alert still
resolved after 30 s.

**Fix.** Those runs are kept apart (`Unplaced`), and end the clean spell of a fault on their way that no loopback can test. So do replies that are last seen
below any chain of dark switches under the fault. The same false all-clear came for a spine above a dark leaf, and for a dark leaf that used to copy what it
dropped; and see [N620](N620.md). All five cases of the first test fail without the fix. The second test passes without it too. The drill that first showed it was run again on real processes: the fault was paged, and its alert stayed open.

**Cost.** In that state the alert also stays open while that rack's hosts lose probes.
