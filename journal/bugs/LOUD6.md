# LOUD6: Loss across a spine from only one link is never proved

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_a_fault_that_takes_only_what_turns_across_a_spine_from_one_link_is_put_on_that_link`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `loud/large-fleet:63300110` a chip with one link down ate all that turned across the spine, and got no page.

**Cause.** The whole way across fitted best, but losses on one link can prove only that link. Nor did its controls turn at the leaf, as the lost loopbacks had. And a flapping link was ruled out only for faults that leave a copy.

**Fix.** The link is weighed as well (`inference/own_links.py`). Its controls turn at the leaf. A link that flaps would have taken the loopbacks on their way down, so it is ruled out if few died there.
