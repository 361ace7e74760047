# N241: A warning is said again, for a new kind, while its fault is overdue for a page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_warning_that_is_about_to_page_is_not_said_again_for_a_new_kind`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:3700011` a ToR black-holes 0.1% of flows from 42 s. A `warning` fired at 51.1 s, was updated to a `warning` of the kind
`blackhole` at 52.4 s, and became `critical` at 52.9 s. This was part of [N4](N4.md).

**Cause.** An update of the kind copies the rest of the alert, and so told anew a severity that was still being tested.

**Fix.** A warning whose loss is above half of `alerting.critical` keeps its kind until its severity is settled. The test failed without the fix.

**Cost.** Such a warning may say `loss` for a black hole for longer. The page itself is no earlier: the ToR's hosts and mirror are policed, its trial got 1,700 runs
a second, and the twelve losses that a page takes came after 10.9 s. That lateness is [L15](L15.md)'s.
