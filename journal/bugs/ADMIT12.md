# ADMIT12: A prober whose disk hangs leaves its racks unwatched, and nobody is paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_supply.py::test_a_prober_that_gets_no_batches_is_passed_over_until_it_does`, `tests/status/test_coverage.py::test_racks_that_no_prober_takes_over_are_a_blindness_that_names_their_prober`
- **Found by:** an independent test of the operator's tools

**How it showed.** With one prober's disk frozen, 5 of 16 switches were not probed, and 2% loss there got no alert. `status` named no prober, and `HopsightBlind` did not page.

**Cause.** A call that never returns is no failure, so its heartbeats said that it worked.

**Fix.** The same as for [ADMIT10](ADMIT10.md), and `status` names the prober. Racks that no prober has taken over after 6 s count as blindness, as do any that go unprobed for 20 s, which pages 12 s later. See [the decision](../probers-that-send.md).

**Cost.** `HopsightBlind` now also pages while a prober is down whose racks no other can reach.
