# N480: Without IP-in-IP, a dead spine, or a dead link above the leaves, is not alerted

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_a_dead_spine_is_alerted_where_no_switch_has_it`, `::test_one_that_only_falls_silent_there_is_not`, `::test_a_dead_link_to_a_spine_is_alerted_there_too`; expected to fail: `tests/lab/sim/test_heavy_loss_still_missed.py::test_a_dead_spine_is_paged_without_ip_in_ip_though_its_twin_is_faulty_too[loses half]`, `tests/lab/sim/test_heavy_loss_still_missed.py::test_a_dead_spine_is_paged_without_ip_in_ip_though_its_twin_is_faulty_too[dies with it]`
- **Found by:** trying the fix of N354 on other faults
- **Known issue:** Where no switch ends IP-in-IP, a dead spine is not alerted if another of its plane was already losing much, or stops with it.

**How it showed.** In the simulator, with two spines to a plane: a dead spine, 100% on a leaf's link to a spine, and 100% on a border's link to one.

**Cause.** As in [N354](N354.md), no copy shows which way a run took that was lost whole. A dead leaf is found because only one joins a spine to a ToR.

**An attempt that failed.** We put such runs on the one link that passes none, at every level and both ways, and also where its far end's copies had
just stopped. The dead spine's links never passed that test. The leaf's bad link did, but then its sound spine fitted best, since the lost probes
were not counted among those that would have left it. Only the rule that a switch must lose on several links kept it from being paged, so this was taken back.

**Fix for a dead spine.** Its copies stop. If just then its neighbours above and below begin to lose just its share of the routed probes, while its twins go on passing theirs, those probes are put on it
and counted there (`evidence/gaps.py`). The check before an alert does the rest. It is paged as down after 3.8 s. This acts only where no loopback gets through the switches above it. The first test failed without it.

**Cost.** There, a spine that is switched off within a second of its twin beginning to drop just that share, with its copies, was paged in the twin's place. Compare [L19](L19.md). The page now lists both causes: see [pings.md](../pings.md).

**A second attempt that failed.** For a link on the way up, the first again, with those probes counted at both ends, and by port. A leaf's dead link had no alert after 6 s in two runs of two; why was not traced.
For a spine's dead link to a border, the spine was paged for a black hole, and the link was not named. It was not kept. Links on the way down were not tried again.

**Fix for a dead link.** What names a ToR's idle uplink now serves every level, and a top switch's links down (`evidence/uplinks.py`). The link must still carry probes the other way, or both its ends must lose its share.
That is much like the second attempt; why that one failed is not known. Links up from a leaf and a spine, and down from a border, were named in 2.1 to 3.8 s, and two that were mended resolved in 30 s.
A spine's dead uplink is first paged as the spine, and narrowed 2.4 s later. In one run a border that dropped both ways on one port was paged in 0.4 s, but the link was not named.
