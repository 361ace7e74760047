# C27: Switches that are never probed were missing from `/switches`, the metrics and the console's count

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_left_out.py`

**How it showed.** With one empty rack, `/coverage` had 27 switches and `/switches` 26, and the console counted 26 too.

**Cause.** Those lists were made from the probed Clos alone.

**Fix.** Such a switch is `unobserved`, with the reason `left_out`, in `/switches`, `/switches/NAME` (which answered 404), `hopsight_switches`, and the
console's count and list of what it cannot see. It is still not drawn, and has no tier or pod.
