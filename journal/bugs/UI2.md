# UI2: A link's alert is missing at its far end

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_agreement.py::test_a_bad_link_shows_at_its_far_end_and_in_that_ends_pod`

**How it showed.** In an independent test of the console, with loss between a spine and a leaf, the leaf's pod listed no alert, and the leaf's page said "None".

**Cause.** An alert was taken to concern only the switch that it is filed under.

**Fix.** Each line carries all that the alert names, a group's other switches too, with their pods and tiers. The filters and pages go by those.
