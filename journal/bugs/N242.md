# N242: A link's alert says `down` for loss on the way up, or across

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_loopbacks_that_the_lower_switch_eats_as_they_leave_it_show_no_direction`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:3700006` a ToR eats what leaves for one leaf, and in `production:3700003` a spine's chip eats what crosses it. Both alerts
named the right link, with `direction: down`. This was part of [N4](N4.md).

**Cause.** That of [N96](N96.md), one hop on: the lost loopbacks were last seen going down the link, and were to turn back at its far end.

**Fix.** Those show no direction either. The test failed without the fix. **Cost.** More links' alerts say `any`.
