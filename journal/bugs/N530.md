# N530: A black-holed uplink's alert resolves once its leaf has no IP-in-IP and the ToR's mirror stops

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_an_uplink_to_a_leaf_without_ip_in_ip_is_not_cleared_when_its_tor_goes_dark`
- **Found by:** a tester of the localizer's fixes
- **Known issue:** The alert for a black hole on a ToR's uplink may resolve falsely if the leaf loses IP-in-IP and the ToR's mirror then stops. A fix is in, but is not shown to work.

**How it showed.** On real processes the critical alert resolved 31 s after the mirror stopped, while the fault went on.

**Cause.** The fix of [N561](N561.md) looked only at losses that the ToR had copied.

**Fix.** Probes that vanish at or beyond a ToR that sends no copies also end the clean spell. **This is not shown to mend it.** The simulator does not
repeat the bug, so the test passes without the fix too; and in one rerun on real processes the fault was not alerted at all ([N532](N532.md)).

**Cost.** In that state the alert also stays open while that rack's hosts lose probes.
