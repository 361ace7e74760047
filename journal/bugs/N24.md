# N24: Two lossy links into one ToR are alerted late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_two_lossy_links_into_one_tor_are_named`

**How it showed.** With 5% and 3% on two of a ToR's four uplinks, the first alert took from 0.6 to 8 s, and sometimes only one link was named in 10 s.

**Cause.** A link is named only if its far end loses far less on its other links together (`controls.is_far_end_clear`), and each bad link
spoiled that for the other. It also made the far end a loud neighbour.

**Fix.** One other link that has plainly lost many is set aside, as a proved one already was, if the far end has at least two more and no line
chips. Those must then clear it by the same odds, so a fault of the whole far end still names no link. Both links were paged within 0.7 s.
The test failed without the fix. With three bad links, or two of three, it is as before.
