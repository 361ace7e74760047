# S24: A trial of store failures ends without a verdict

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_failures_in_turn.py::test_a_last_read_that_meets_an_election_does_not_cost_the_verdict`

**How it showed.** One plan of `make store-failures` had no verdict, since its last read met an election.

**Fix.** The rig tries its last reads for up to 10 s. They are the same reads, and a write that one of them lacks is still lost.
