# LOUD4: Outages that eat loopbacks across a spine are taken for a policer, or for links that flap

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_outages_that_eat_loopbacks_across_a_spine_are_paged_though_some_seem_lost_on_their_way_down`
- **Found by:** a sweep of simulated campaigns

**How it showed.** 10% in `production:61000021` got no page.

**Cause.** A loopback is eaten as it comes back up. If the copy from the leaf between is missing, it seems dropped on its way down. A few percent of such losses were taken for the sign of a policer, and an eighth for that of flapping links.

**Fix.** Both doubts allow for twice as many as the mirror's single missing copies would give (`inference/second_visits.py`).
