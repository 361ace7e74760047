# N480: Without IP-in-IP, a dead spine, or a dead link above the leaves, is not alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_a_dead_spine_is_alerted_where_no_switch_has_it`
- **Found by:** trying the fix of N354 on other faults
- **Known issue:** Where no switch ends IP-in-IP, a dead spine that shares its plane with others, or a link to one that drops everything, is not alerted.

**How it showed.** In the simulator, with two spines to a plane: a dead spine, 100% on a leaf's link to a spine, and 100% on a border's link to one.

**Cause.** As in [N354](N354.md), no copy shows which way a run took that was lost whole. A dead leaf is found because only one joins a spine to a ToR.

**An attempt that failed.** We put such runs on the one link that passes none, at every level and both ways, and also where its far end's copies had
just stopped. The dead spine's links never passed that test. The leaf's bad link did, but then its sound spine fitted best, since the lost probes
were not counted among those that would have left it. Only the rule that a switch must lose on several links kept it from being paged, so this was taken back.

**Left to try.** The same, with those probes counted at both ends, and by port.
