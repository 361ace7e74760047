# N330: A switch reads healthy just after its maintenance is confirmed

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/status/test_coverage_at_once.py::test_a_switch_is_not_healthy_once_its_maintenance_is_confirmed`
- **Found by:** the check of the promises from outside

**How it showed.** In every run of the audit that starts maintenance, once its rule for P25 no longer allowed 3 s of grace.

**Cause.** The api node took maintenance from the localizer's view, and the localizer reads the list once a second. This is what [N314](N314.md) left.

**Fix.** `/coverage` and `/switches` first read the ledger's maintenance and alerts, and lay them over the view. A node that cannot says `stale`. The test failed before.

**Cost.** Two small reads of the ledger for each request. One waits during an election, for up to the few seconds after which the node is stale.
