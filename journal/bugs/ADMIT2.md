# ADMIT2: Without a quorum, a link is paged from both ends

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_admission_without_the_ledger.py::test_a_link_is_alerted_from_one_end_only`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** With several cells and two stores down, 12 of 16 links between a leaf and a spine paged twice. The ledger later took one of each pair.

**Cause.** The ledger refuses a firing for a link that its far end already names. The api nodes checked only the switch's own `seq`.

**Fix.** Both now ask `ledger/admission.py`, and so does the simulator's ledger. See [the decision](../one-admission.md).

**Cost.** None.
