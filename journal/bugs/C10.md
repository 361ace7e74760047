# C10: The shipped Prometheus rules can tell nobody

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_lost_pages.py::test_the_shipped_prometheus_sends_its_alerts_somewhere`, `tests/notify/test_lost_pages.py::test_one_stale_api_node_does_not_silence_the_rules_on_coverage`

**How it showed.** `HopsightDown` went nowhere. And one stale api node silenced the three rules on coverage.

**Cause.** `prometheus.yml` had no `alerting:` section. The rules took the least count among the api nodes, and a stale one counts
0.

**Fix.** The configuration names the Alertmanagers, and one stale node no longer decides those rules. (Commits 48533ed, e524cff.)

**Cost.** Operators must take the files from `deploy/monitoring/` again.
