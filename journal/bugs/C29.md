# C29: No rule fired for one stale api node that has its ledger, or for a localizer's errors

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_monitoring.py::test_promtool_accepts_the_rules_and_they_fire_when_they_should`

**How it showed.** By reading the rules: none used `hopsight_stale` or `inference_errors`.

**Fix.** `HopsightApiStale` and `HopsightLocalizerErrors`, both warnings. The second goes by the count and not its rise, since only the localizer
in charge is counted, so a series may begin at 1.
