# UI6: The maintenance form takes bad values, and the search finds no link

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/web/test_agreement.py::test_a_link_is_found_by_its_name_and_its_form_sends_no_blank_name_or_impossible_hours`

**How it showed.** In an independent test of the console, the form gave limits in seconds for a field in hours, and took a blank name. A link's name found nothing.

**Cause.** The fields were not checked before they were sent, and the search knew only switches, hosts and probes.

**Fix.** The browser checks both fields, and the API refuses a blank name. `SWITCH:PEER` leads to that link's page.

**Not reproduced.** The page of probing was also said to stay at "Loading…" while the stores hang. With the only store stopped it said within 8 s that the API did not answer, before this change too.
