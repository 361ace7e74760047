# B-V4: Notices have no cause

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py`
- **Found by:** a sweep of new seeds

**How it showed.** Five kinds, in `beside-loud:5300003`, `:5300009` and `:5300013`, `innocent:5300009` and `:5300014`, and `production:5300034`.

**Cause.** A notice was given when nothing spoke against its cause, though another cause gave the same measurements.

**Fix.** One check for all kinds: see [notices.md](../notices.md).
