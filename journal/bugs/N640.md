# N640: A webhook that comes back from 500s between two requests can get one event late

- **State:** open
- **Kind:** lost data
- **Test:** `tests/console/notify/test_awkward_receivers.py::test_nor_does_it_come_late`
- **Found by:** the fix of [N519](N519.md), before which that event was lost
- **Known issue:** A webhook that is down with 500s can get an acknowledgement after its switch's next event; and any event, if it answers repeats with 2xx while it is down. That switch's newest event then comes again, and a receiver that drops it as a repeat may be left with an ended alert open. If its alert's end overtook the event, and one more try fails, it is not sent again. Go by `data.seq`, or answer 503 while down.

**Cause.** An event that crashes its receiver must hold back no other (P34). So its switch's next event is tried at some moment, just after one more
try of the first. A receiver that was only down, and comes back between those two requests, has given exactly the same answers until then.

**Why it stays.** No sender can keep both promises for both receivers. Where nothing shows that the receiver is up, order wins, but for
acknowledgements. Where it takes a repeat, the later events go on.

**Attacked.** A receiver that answered 500 only to firings got one up to 30 s after its resolution, since an overtaken event had six more tries. Once
its alert has ended it now has one, at once, and then counts as rejected
(`test_a_firing_that_is_still_refused_after_its_resolution_was_taken_does_not_reopen_the_alert_later`). The cost: if the receiver comes back just
between the two requests and fails that one try as well, the event is lost.
