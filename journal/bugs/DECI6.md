# DECI6: Under a slower promise, the ends of side links and switches with hosts above the racks were never healthy

- **State:** fixed
- **Kind:** too vague
- **Test:** `tests/localizer/test_owed_tests.py`
- **Found by:** an independent test of the core, on real processes

**How it showed.** With `promise.seconds: 30` they read `too_few_probes` for good. By reading, with 4 s they could read `healthy` on probes that were 9 s old.

**Cause.** Their probe rates followed the promise, and their windows stayed at 7.5 s.

**Fix.** The window is the promised time, up to a minute, less 2.5 s for a count and a view to arrive. The rate is whatever fills that window as well as at the default.

**Cost.** At 4 s these tests send a fifth more than before. Over a minute they no longer get any cheaper.

At 4 or 5 s, a spine with only two hosts of its own is never `healthy`, though at 5 s it was before. With eight hosts it is. An independent test of the answers found this. The likely cause is that `nic_cap` lets two NICs fill no window this short; that was not traced.
