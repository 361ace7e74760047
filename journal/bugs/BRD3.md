# BRD3: An apply that was held up undoes a later, repeated one

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_confirmed_topology.py::test_an_apply_that_was_held_up_does_not_undo_a_later_repeat_of_the_last`
- **Found by:** an independent attempt to break the fix of DAT1, on real processes

**How it showed.** An apply waited at a paused api node. The present topology was applied again, and confirmed. The first request then went through.

**Cause.** A request is refused if the record was written after it was made, and a repeat wrote nothing.

**Fix.** A repeat writes the same record again.

**Cost.** One write for each repeat.
