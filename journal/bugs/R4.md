# R4: One event can block a webhook for good

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/notify/test_crashing_receiver.py::test_an_event_that_keeps_crashing_its_receiver_does_not_hold_back_the_rest_for_good`, `tests/api/notify/test_crashing_receiver.py::test_a_500_on_the_way_down_and_one_on_the_way_up_set_nothing_aside`

**How it showed.** The fix for [C8](C8.md) brought this. A receiver that answered 500 and 502 in turn, as one that crashes and
restarts would, still held back all later events after 100 tries.

**Cause.** Any other answer reset the count of 500s.

**Fix.** The 30 s of 500s need not be in a row. (Commit 8c3c8b5.)
