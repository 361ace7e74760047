# N953: A webhook that always puts off one event gets no later one

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_an_event_that_it_always_puts_off_holds_back_no_other_for_good`
- **Found by:** a review of [B-F4](B-F4.md)

**Is it a lost page?** Yes. A relay may answer 503 for one team's events, or 401 for acknowledgements, and every later page then waited for good. `HopsightWebhookBehind` fired, but it names no switch.

**Fix.** Every 30 s, just after such an answer, a later event is tried (`notify/passing.py`). If it is refused too, nothing has changed. If it is accepted, the stuck event is set aside as one that crashes is.

| option | why not |
| --- | --- |
| treat these answers as crashes | they are how a receiver asks for every event in order after an outage |
| repeat the last accepted event, to see whether the receiver is up | a receiver may answer repeats while it is down, and a new one has nothing to repeat |

**Cost.** A receiver that comes back just between those two requests gets another switch's event first, or an event before its switch's acknowledgement.
