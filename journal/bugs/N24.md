# N24: Two lossy links into one ToR are alerted late

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_two_lossy_links_into_one_tor_are_named`
- **Known issue:** When two links into one switch are lossy at once, their alerts may be late, or one may be missing.

**How it showed.** With 5% and 3% on two of a ToR's four uplinks, the first alert took from 0.6 to 8 s, and sometimes only one link was named in 10 s.

**Cause.** A link is named only if its far end loses far less on its other links together (`controls.is_far_end_clear`), and each bad link
spoils that for the other. No fix was tried: that control is what keeps a bad switch's neighbours from being paged one by one.
