# I16: Restarting an analyzer's unit leaves its localizer on the old secret and configuration

- **State:** fixed
- **Kind:** other
- **Test:** `tests/security/test_deploy_units.py::test_restarting_an_analyzer_restarts_the_localizer_that_it_started`

**How it showed.** By reading the systemd units. The test only reads them too.

**Cause.** The analyzer's unit started the localizer's, but nothing restarted it.

**Fix.** The localizer's unit restarts with the analyzer's. (Commit 4db3e64.)

**Cost.** By reading, a restart after a crash is passed on too, so that localizer loses its evidence (R11).
