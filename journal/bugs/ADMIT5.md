# ADMIT5: A refused alert comes back with an api node, and pages a sound switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_admission_without_the_ledger.py::test_maintenance_that_began_since_keeps_no_unconfirmed_event_out_of_the_ledger`, `tests/api/test_admission_without_the_ledger.py::test_an_event_that_took_its_seq_keeps_no_unconfirmed_event_out_and_none_is_appended_twice`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** The ledger refused an unconfirmed firing for a switch in maintenance. An api node that had been killed in the outage offered it again a minute after the repair, and the sound ToR was paged.

**Cause.** The refusal left no trace, and its reason had passed.

**Fix.** No refusal depends on anything that passes. An event in maintenance is refused before any node keeps it. One that is kept is appended, unless the ledger has that event or a later one of a localizer, and those stay there.

**Cost.** None.
