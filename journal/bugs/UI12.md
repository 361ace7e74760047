# UI12: A green answer stays up under the Blind banner

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_out_of_sight.py::test_a_green_answer_is_withdrawn_as_the_banner_appears_and_returns_only_with_a_new_one`

**How it showed.** After a pause, a drain's `safe` stayed for up to 7 s.

**Cause.** Answers were withdrawn only when the page was stale, and otherwise waited for their next poll.

**Fix.** One function, `World.doubtAbout`, says whether a reassuring answer still holds: the page has been in sight, and no alert has paged, since it was asked for.
