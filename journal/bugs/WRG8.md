# WRG8: A sound bundle is paged for a border's losses, because routing gives its plane less

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_short_bundle.py`

**How it showed.** In `bundles:64100001` a sound spine's bundle was paged at 42 s, for the outages of the border above it.

**Cause.** One rack could not be reached by that plane, so its three bundles each carried a third fewer probes. The runs that vanished were put on the shortest.

**Fix.** A bundle takes them only if it lacks half of them even beside the next shortest (`evidence/members.py`). The test uses that run's counts.
