# UI13: The pod and delay pages go blank when the stores stop

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_out_of_sight.py::test_a_view_stays_under_a_banner_when_only_its_own_source_fails`

**How it showed.** With three tabs open and the stores stopped, two said only that the API did not answer.

**Cause.** A view's last data was kept only if the overview failed too.

**Fix.** As for [UI7](UI7.md).
