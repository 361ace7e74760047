# N606: An alert for corruption lists probes that then died at dead ToRs

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_damaged_probes_that_were_lost_further_on_give_way_to_those_that_came_home`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6100038` at 1d6fff3, `border-1` was rightly paged for corruption. It had damaged all three probes listed, but two had then been lost at two dead ToRs, so their outcomes named those.

**Cause.** Probes that came home were preferred only among the three that had already been picked, of about forty. The pick did not look at what became of them.

**Fix.** It now does: the damaged probes that were seen furthest along their way are listed first. The test fails without the fix.
