# SAFE12: A dead part that no routed probe crosses reads `mitigated`, and `between` is `clear` across it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_a_link_between_buildings_that_passes_nothing_mitigates_no_alert`, `tests/repair/test_unknown_parts.py::test_a_part_of_an_underlay_that_passes_nothing_mitigates_no_alert_and_is_no_path`, `tests/repair/test_unknown_parts.py::test_a_link_to_a_core_that_passes_nothing_is_never_clear_now_or_afterwards`, `tests/repair/test_unknown_parts.py::test_a_switch_with_no_listed_host_that_passes_no_probe_may_be_in_use_even_in_maintenance`

**How it showed.** An independent test of the clients and connectors let a lossy link between buildings, and an underlay's lossy spine, go on to drop everything. Both alerts then read `mitigated`. Across a dead link to a core switch, `between` was `clear`.

**Cause.** Every `unreachable` notice counted as a part that routing goes round. For a link within one level, and for a part with no host below it, that notice means "shut or dead".

**Fix.** `shows_routing_round` in `repair/parts.py` decides this for every answer. A part that only passes nothing is no path, and is not out of service either. See [the decision](../unknown-parts.md).

**Cost.** An alert on such a part never reads `mitigated`, even once it is really shut, and `between` is `unknown` across it. A drain above an empty rack that is off is `unknown`, unless gNMI shows that it is off ([SAFE30](SAFE30.md)).

**It came back once.** SAFE30's first fix let a drain be `safe` beside a switch with no listed host that was in maintenance and passed no probe. Such a switch may be in use with another of its links down. Maintenance is no evidence, so that rule is gone.
