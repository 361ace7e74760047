# N251: A switch that passes probes is called down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_late_news_of_old_probes_does_not_make_a_switch_seem_silent`
- **Found by:** a sweep of new seeds

**How it showed.** The leaf of [N250](N250.md) was then called `down`, though it passed another class all along.

**Cause.** When a switch last passed a probe was taken from the latest report, even if that was a second look at a round of 3.5 s before.

**Fix.** That time never goes back. The test failed without the fix. **Cost.** None.
