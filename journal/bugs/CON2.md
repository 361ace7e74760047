# CON2: In an outage, one open alert page made other screens fail for everyone

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/web/test_in_an_outage.py::test_a_drain_check_that_waits_for_the_ledger_holds_up_no_other_question`, `::test_probing_can_be_paused_from_a_page_that_is_opened_in_the_outage`
- **Found by:** a test of the console in a browser

**How it showed.** The host, pod and Delay screens gave up. A Probing screen that was opened then had no Pause button.

**Cause.** The alert page's drain check read the maintenance from the ledger while it held the one turn for questions. The Probing screen was drawn only once it had the rules.

**Fix.** The maintenance is read in a queue of its own. The Probing screen offers the pause without the rules, since a pause that is refused still stops the probes.
