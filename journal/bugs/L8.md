# L8: A localizer that takes over loses what was known

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_double_takeover.py::test_the_third_localizer_does_not_begin_from_nothing`, `tests/localizer/test_crowding.py::test_a_standby_keeps_the_clean_spell_unless_it_has_seen_the_fault`, `tests/localizer/test_crowding.py::test_an_alert_that_lacks_only_probes_resolves_between_two_takeovers`

**How it showed.** With two localizers gone the third began from nothing, and so did the two when they came back. Alerts also
stayed open for over 60 s after their fault.

**Cause.** Only two localizers heard the evidence, and a standby forgot for how long each alerted switch had been clean.

**Fix.** Three hear it, the clean spell is kept, and an alert that lacks only probes to resolve gets them sooner. Alerts then
resolved in 24 to 46 s. (Commits 6d731d8, 848022c, 128295c.)

**Cost.** The work of one more standby.
