# N314: Just after maintenance is confirmed, the switch's neighbour can still be paged for their link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_late_writes.py::test_from_its_confirmation_maintenance_bars_a_page_for_its_link_and_a_rise`
- **Found by:** a tester of the core

**How it showed.** On real processes 8 of 16 links were paged 0.15 to 0.66 s after the answer to the `PUT`.

**Cause.** The ledger barred only a new alert for the switch itself. The rest went by the localizer's list, which is read once a second.

**Fix.** The ledger's transaction also looks at the link's far end, and also bars a rise to critical. The test fails without the fix. [N330](N330.md) has what coverage said meanwhile.
