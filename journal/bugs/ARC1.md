# ARC1: One topology that cannot be archived keeps all older ones in the ledger

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_damaged_places.py::test_a_topology_that_cannot_be_filed_keeps_no_other_in_the_ledger`
- **Found by:** a reading of the fix of [ADM2](ADM2.md)

**Cause.** The archiver reported the failure before it came to retire any, so the ledger grew with each change.

**Fix.** It retires the others first. One that is kept as its difference from the failed one is filed whole.
