# BRK7: Changes that 0.2.0 wrote are logged as made again, though none was lost

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/test_any_order_of_restores.py::test_a_change_that_the_ledger_has_under_another_rank_is_not_made_again`
- **Found by:** an independent attempt to break the fix of [RED1](RED1.md), on real processes

**Cause.** Such a change is ranked by those before it, of which a repeat may since have been replaced.

**Fix.** A change that a node knows keeps the rank by which it knows it.
