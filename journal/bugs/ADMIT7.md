# ADMIT7: Maintenance that expires in an outage still holds

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_admission_without_the_ledger.py::test_maintenance_expires_in_an_outage_also_at_a_node_that_was_told_of_it_late`, `tests/api/test_admission_without_the_ledger.py::test_a_node_that_first_reads_a_maintenance_late_knows_how_little_is_left`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** With two stores down, loss of 20% was not paged 45 s after a maintenance of 15 s had expired.

**Cause.** Maintenance expired only by being deleted from the ledger, and a localizer kept its last list.

**Fix.** Each node counts its reading down by its monotonic clock, from the time left that the api nodes note in the ledger. In an outage the localizers get their list from the api nodes.

**Cost.** In an outage it ends up to 3 s late, so that at other times the ledger's own countdown comes first.
