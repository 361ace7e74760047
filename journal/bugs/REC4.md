# REC4: A `resume` that was held up undoes a later, repeated `pause`

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/test_controls.py::test_a_request_that_was_held_up_does_not_undo_a_repeated_one`

**How it showed.** An independent test had a `resume` wait at a paused api node, and confirmed `pause` again at the other. When the first woke, probes left.

**Cause.** A request for what held already wrote nothing, so nothing overtook the late one.

**Fix.** Such a request leaves a record, one for each action and set of places. The late one gets 409. The log of changes and the probers' stamp are as before.
