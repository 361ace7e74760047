# L3: Acknowledging a warning can cancel its page for good

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_the_rise_is_written_though_an_acknowledgement_gets_there_first`, `tests/localizer/alerts/test_rise_to_critical.py::test_a_localizer_that_takes_over_a_warning_goes_on_to_settle_its_severity`

**How it showed.** The alert never rose to `critical`. It hit 4 faults in one audit. A takeover by another localizer did the same.

**Cause.** The ledger refused the rise, since the acknowledgement had just changed the alert. `alerting._tell` had already dropped
the proof, and the few probes that follow a fault never gave another.

**Fix.** The rise is tried again, also after a takeover. (Commit 3d12320.)
