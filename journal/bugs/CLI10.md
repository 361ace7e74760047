# CLI10: A drain is `safe` over the lossy uplink of a ToR that reads `loss_not_located`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_no_uplink_of_a_tor_whose_loss_awaits_its_place_makes_up_for_another`, `tests/repair/test_parts.py::test_a_tor_that_is_not_healthy_must_have_an_uplink_to_spare`

**How it showed.** An independent test of drains found it on real processes. One uplink dropped 2% without an alert ([N228](N228.md)), and the drain of the other was reserved.

**Cause.** As for [CLI1](CLI1.md).

**Fix.** That of CLI1. And a ToR that is `partial` for any reason is judged without its best uplink, since one reason can hide another.

**Cost.** Where racks have two uplinks, drains above a `partial` ToR are `unknown`. To count none of its uplinks would make every spine's drain `unknown` in a large fleet.
