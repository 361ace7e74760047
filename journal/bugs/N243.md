# N243: A bad link waits for a test that it does not need, and is then put on its whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_drop_inside_a_switch_is_proved_for_its_link_while_the_far_end_has_no_other_probes`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:3700021` a spine drops 0.12% of what leaves for one leaf. The link fitted from 6 s, and waited. A later count of a few losses gave a
`warning` for the whole spine at 12.5 s, and the fault ended before that was narrowed. This was part of [N4](N4.md).

**Cause.** If even one loss could have been the far end's, none counted until the far end had been probed on its other links. But nearly all lacked the
spine's egress copy, and so were dropped inside it.

**Fix.** If over four in five of a link's sure losses cannot be the far end's, those count without that test. The test failed without the fix. **Cost.** None known.
