# N330: A switch reads healthy just after its maintenance is confirmed

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/console/test_coverage_at_once.py::test_a_switch_is_not_healthy_once_its_maintenance_is_confirmed`
- **Found by:** the check of the promises from outside
- **Known issue:** For a second or two after maintenance is confirmed, `/coverage` can still call the switch healthy. No page comes for it meanwhile.

**How it showed.** In every run of the audit that starts maintenance, once its rule for P25 no longer allowed 3 s of grace.

**Cause.** The api node takes maintenance from the localizer's view, and the localizer reads the list once a second. This is what [N314](N314.md) left.

**Not tried.** Laying the ledger's list over the view, as the open alerts are. That would mend it at the node that took the request; the other would be left with [N331](N331.md).
