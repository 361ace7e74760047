# ADMIT9: An unread event, an acknowledgement or a relapse pushes an outage's events out of the ledger

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/api/test_admission_without_the_ledger.py::test_an_event_that_took_its_seq_keeps_no_unconfirmed_event_out_and_none_is_appended_twice`, `tests/repair/test_relapses.py::test_a_relapse_is_appended_after_the_switchs_unconfirmed_events`
- **Found by:** a reading of the journal, and of the code

**How it showed.** It was not seen in a run. [GAP2](GAP2.md) had left the acknowledgement at an api node that lost its disk.

**Cause.** An unconfirmed event was passed over if the ledger had any event with its `seq`, or any newer one.

**Fix.** Only a localizer's later word now takes an event's place. Otherwise it gets the next free `seq`, and an acknowledgement is looked past to the event that it took. A relapse hands over first.

**Cost.** If such an event is a firing, its page has another `seq` than its alert, so it pages once more.
