# N532: A black hole at a leaf without IP-in-IP pages the sound ToR below it, or nothing

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_fault_is_paged_in_time_beside[a leaf without IP-in-IP]` for what is left; `tests/lab/sim/test_unplaced_loss.py::test_a_tor_is_not_named_for_a_black_hole_of_a_leaf_without_ip_in_ip`, `tests/lab/sim/test_unplaced_loss.py::test_a_leaf_without_ip_in_ip_is_named_for_its_black_hole`, `tests/lab/sim/test_unplaced_loss.py::test_a_tors_own_black_hole_is_not_put_on_its_link_to_the_other_leaf`, `tests/lab/sim/test_unplaced_loss.py::test_the_other_leaf_is_not_paged_for_the_replies_that_a_tor_eats_at_random`, `tests/lab/sim/test_unplaced_loss.py::test_a_tors_black_hole_that_leaves_its_copies_is_not_missed`
- **Found by:** a tester of the localizer's fixes
- **Known issue:** Where a ToR or one of its leaves ends no IP-in-IP, a black hole for replies may not be alerted: in the ToR if it takes under about 4% of the flows, or acts as they leave; on the link or in the leaf if it takes under about a fifth, or probes are capped; and on the link while a leaf of that pod has one too.

**How it showed.** The leaf ate 20% of the flows from one ToR, under a probe budget. That ToR was paged in 3 of 4 runs on real processes, and in 4 of
9 seeds in the simulator.

**Cause.** The replies are last seen at the ToR. They counted as its own since loopbacks passed all of its uplinks that were not shut, and the link to
that leaf looks shut.

**Fix.** A link that looks shut, but that routed probes cross, is not taken as cleared for whole runs. Four of the test's five seeds fail without the
fix. It was not rerun on real processes, and nobody has tried to break it.

**Cost.** A ToR's own black hole for replies is not alerted either, while one of its leaves has no IP-in-IP.

**Second fix.** No copy shows which uplink a run took that was lost whole, but the replies that come home do. If one uplink carries fewer than the others, by five standard deviations and by just as many
as are being lost, those were sent its way (`evidence/uplinks.py`). The link is paged as a black hole after 3 to 4 s in four seeds of four, and resolves once mended. It was never named so in nine runs in which the ToR itself
had the hole. The second test failed without it. Gear that shares flows unevenly, by just as much as its ToR loses, would mislead it.

**What is left.** A smaller hole, or a probe budget, leaves too few replies for that. And a ToR's own black hole is not alerted if it drops replies after their ingress copy:
no copy shows which uplink they were to take.

**Second reading.** The rule applies at any switch, and a link that was shut during the trial can count as crossed, so other faults that take whole
runs may be later too.

**The wrong link.** A ToR that ate replies with their copies was put on the only link that loopbacks can test, as a loss on the way down, in three runs of four. Once the leaf at that link's far end was paged instead.
The ToR eats the loopbacks that turn at it, so they seem lost on the link that they came by.

**Third fix.** A link would take the routed probes that come down it too. The trial now sends some, and such a link is not named until it has taken two. If they are spared, and the leaf's other links are clean,
the link is no rival and the ToR is named (`last_uplink.spares_routed_probes`, `weigh._on_way_back_up`). It was paged after 0.6 to 3.5 s in four runs of four. A link that loses on its way down was paged as fast as before.
Both new tests failed without it.

**An attempt that failed.** To send routed probes and leave the rest to the weighing. The cap on each NIC keeps them to a quarter of the loopbacks, and two runs of four had no alert.

**Cost.** There, a link that eats replies on its way up, with their copies, is alerted as its whole ToR. It had the wrong direction, or no alert.

**Since [CORE2](CORE2.md)** a ToR's own hole of 5% is paged there too, after 2.9 s, if it acts as replies come in. The open test's acts as they leave, and so takes the loopbacks on the one link that they can test. That link's leaf then stayed a rival.

**Fourth fix.** Once a count has cleared all of a ToR's uplinks, their far ends are no rivals either. That test's hole of 10% was then paged on three unused seeds of three. Smaller holes were not tried, and what is left has no test.

**It has an expected failure again.** The leaf eats 5% of the flows from one ToR. Seeds 1 to 4 had no alert, and with IP-in-IP seeds 1 to 6 paged within 1.3 s. A ToR's own hole of 1% was paged on seeds 1 to 6, as its link or the ToR itself.
