# N810: A webhook that comes back from 500s between two requests can get events after its switch's next

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/api/notify/test_awkward_receivers.py::test_nor_does_it_come_late`
- **Found by:** the fix of [N519](N519.md), before which that event was lost
- **Known issue:** A webhook that is down with 500s, 502s or hang-ups can get an acknowledgement after its switch's next event; and any event, if it answers repeats with 2xx while it is down, or comes and goes. None is lost, and one whose alert is over comes as `history.*`. Go by `data.seq`, or answer 503 while down.

**Cause.** An event that crashes its receiver must hold back no other (P34). So its switch's next event is tried at some moment, just after one more
try of the first. A receiver that was only down, and comes back between those two requests, has given exactly the same answers until then.

**Why it stays.** No sender can keep both promises for both receivers. Where nothing shows that the receiver is up, order wins, but for
acknowledgements. Where it takes a repeat, the later events go on. A made-up message would be no better a sign than a repeat: a receiver may answer
an unknown type without its backend. [N640](N640.md) has made the late event harmless.
