# BRP9: One slow answer lets another api node send a webhook that switch's next event first

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_refused_switch.py::test_no_node_repeats_or_overtakes_an_event_whose_answer_is_only_slow`
- **Found by:** an independent attempt to break a fix

**How it showed.** A receiver that took 3 s for a firing got it again, and the acknowledgement, before it had answered.

**Cause.** The fix of [K7](K7.md) gave up its claim while a request went on in the background.

**Fix.** The webhook's record names the switches with such a request. Other nodes leave them alone until it is answered, or for 6 s.
