# N519: A webhook that is down with slow 500s loses `alert.firing`

- **State:** partly fixed
- **Kind:** lost data
- **Test:** `tests/console/notify/test_awkward_receivers.py::test_a_receiver_that_is_down_with_slow_500s_gets_every_event_whenever_it_comes_back[later]`; expected to fail: `[its first]`
- **Found by:** a tester of the clients and connectors
- **Known issue:** A webhook that answers 500 to everything for over 10 minutes, or for 30 s if it has accepted nothing yet (or since the stores lost their quorum), can miss an alert's `firing` and get only its later events. With 503 it misses nothing.

**How it showed.** Of 15 receivers whose 500s took 3 s, for 42 to 59 s, 8 got an alert's acknowledgement or resolution and never its firing.

**Cause.** After 30 s the firing was set aside ([N501](N501.md)). A receiver that came back during a try of it then took the next event first.

**Fix.** The event that was accepted last is repeated, to learn whether the receiver is up. Only if it is, and the new event still gets 500, is that
one set aside. The test fails without the fix.

**Cost.** A receiver may see one more repeat. One that crashes on an event and on every repeat has the later events held back for 10 minutes. A
webhook's record in the ledger has two new fields.

**What is left.** With nothing to repeat, or after those 10 minutes, it is as before. So it is if the receiver answers a repeat without asking the
backend that is down. From its answers such a receiver cannot be told from one that crashes on that event, which must hold back no other: one of the
two promises has to give.

**Attacked.** A second tester's receivers had two backends that came back one by one, and 3 of 6 lost the firing: one 500 after an accepted repeat
counted as a rejection. Now it takes six, and the 30 s begin again if a repeat had failed too
(`test_a_receiver_whose_two_backends_come_back_one_by_one_gets_everything`). That was not rerun on real processes.

**Second reading.** A receiver that always answered the repeat with 429 or 503 would have been sent nothing else. Repeats now end after 10 minutes
whatever it answers (`test_and_so_does_one_that_is_always_too_busy_for_a_repeat`).
