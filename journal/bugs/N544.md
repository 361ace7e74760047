# N544: A ToR that drops all for its hosts one second in four reads healthy

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_flapping_last_hop.py::test_a_flapping_tor_is_not_healthy_if_its_spells_are_short_or_its_prober_has_no_other_rack`, `tests/lab/sim/test_flapping_last_hop.py::test_a_flapping_tor_does_not_read_healthy_between_its_spells`, `tests/lab/sim/test_same_packets.py::test_a_tor_that_drops_all_for_its_hosts_one_second_in_four_and_a_rack_that_is_off_then`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7100019`, with ERSPAN I. The ToR lost a quarter of its rack's traffic, had no alert, and read healthy.

**Cause.** Without numbered copies, those losses are the hosts' silence, which counts neither for nor against the ToR. The probes between the spells
then bounded its loss.

**Fix.** A ToR does not read healthy while its window holds a round in which its rack gave under a third of the replies that other racks do. The test
fails without the fix.

**An attempt that failed.** To compare with what racks had lately answered made every ToR `partial` when a border died, and two tests failed. It is compared with
the same prober's other racks in the same round, so a prober with only one rack is not helped.

**Cost.** After a rack was wholly silent, its ToR reads `partial` for a few seconds more.

**What is left.** It gets no alert. No copy or reply differs from those of a rack whose hosts all fall silent at times, which must never page.

**Short spells.** With one of 0.2 or 0.3 s in every four seconds, which is up to 7.5% loss, the ToR still read healthy throughout. So it did with spells of 1 s under a prober with one rack. Those of 0.1 s and less count as loss.
The prober now looks at each rack every 50 ms, and tells of 40 probes in a row that had no reply, prompt or late (`prober/mute_spells.py`).

**The test was wrong.** It demanded a page in one of two worlds that bring the same bytes, and the other must never page. Now one test shows the same bytes, and both worlds must keep the ToR from reading healthy.
docs/outcomes.md lists it with the rack that is off for good.
