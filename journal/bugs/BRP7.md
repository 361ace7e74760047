# BRP7: An api node whose clock is ahead deletes a maintenance that it never counted

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_countdown.py::test_a_node_that_never_counted_it_does_not_end_it_by_its_clock_while_the_other_is_paused`
- **Found by:** an independent attempt to break a fix

**How it showed.** A node that was 20 minutes ahead started while the other was paused. A maintenance of 15 minutes was gone within 25 s.

**Cause.** Without a note of its own, the fix of [K5](K5.md) compared its clock with the writer's.

**Fix.** Such a node goes on from the others' notes. The time for which no node ran then does not count, so the maintenance is that much longer.
